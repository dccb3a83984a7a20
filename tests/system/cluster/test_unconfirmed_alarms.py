"""A violation that one sensor shows raises an alarm, which names that sensor's fault as the competing cause."""

import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import apply_update, remove_elements, write_dataset
from gridse_check.simulation import PowerFlow
from small_networks import find_element
from test_feeder_pairs import NODES_PER_FEEDER, FeederPair
from test_metered_overload import RATING, CustomerFeeder, TiedFeeders

from .harness import wait_until
from .test_alarm_lost_readings import PERIOD_MS, publish_readings


@pytest.fixture
def check_lone_sensor(start_cluster, tmp_path):
    def check_alarm(model, readings, kind, sensor_id, *options, other_ids=(), **origins):
        write_dataset(tmp_path / "network.json", model)
        cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, *options, network=tmp_path / "network.json")
        cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})

        def list_alarms(frame):
            alarms = publish_readings(cluster, frame, ("fresh", "unobservable"), **origins)
            return [alarm for alarm in alarms if alarm["kind"] == kind]

        wait_until(lambda: list_alarms(readings), "an alarm is raised")
        for frame in (readings, remove_elements(readings, [sensor_id]), remove_elements(readings, [sensor_id])):
            for alarm in list_alarms(frame):
                assert (alarm["state"], alarm["unconfirmed"]) == ("active", True)
                assert alarm["probable_cause"]["kind"] == "sensor_fault"
                assert alarm["probable_cause"]["element_id"] in (sensor_id, *other_ids)

    return check_alarm


def simulate_loads(dataset, component, powers):
    loads = [{"id": key, "p_specified": power.real, "q_specified": power.imag} for key, power in powers.items()]
    return PowerFlow(apply_update(dataset, {component: loads})).simulate_readings()


def test_ammeter_without_an_angle_above_pseudo_loads(check_lone_sensor):
    grid = FeederPair(4e6, flow_indices=())
    ammeter = grid.add_current_sensor(grid.head, 1)
    loads = grid.dataset["sym_load"][:NODES_PER_FEEDER]
    readings = simulate_loads(grid.dataset, "sym_load", {load["id"]: 2.5e5 + 7.5e4j for load in loads})
    del find_element(readings, ammeter)["i_angle_measured"]
    for meter, power in grid.pseudo_powers.items():
        find_element(readings, meter).update(p_measured=power.real, q_measured=power.imag)

    check_lone_sensor(grid.dataset, readings, "overload", ammeter, pseudo=list(grid.pseudo_powers))


def test_meter_at_six_times_the_rating(check_lone_sensor):
    feeder = CustomerFeeder("sym_gen")
    readings = simulate_loads(feeder.dataset, "sym_gen", {feeder.appliance: 6 * RATING * (0.96 + 0.28j)})

    check_lone_sensor(feeder.dataset, readings, "overload", feeder.meter)


@pytest.mark.parametrize("branch_name", ["tie", "other_line"])
def test_meter_in_another_area(check_lone_sensor, branch_name):
    grid = TiedFeeders(branch_name, has_two_substations=True)
    grid.elements[grid.branches["tie"]]["to_status"] = 1
    readings = remove_elements(grid.simulate_snapshot(), [grid.branches["tie"]])
    readings.pop("line", None)

    # The flow through the tie is the difference of the meter and the sensor of its own feeder's head.
    head_ids = [s["id"] for s in grid.dataset["sym_power_sensor"] if s["measured_object"] == grid.branches["own_head"]]

    check_lone_sensor(grid.dataset, readings, "overload", grid.meter, "--area-size=80", other_ids=head_ids)


def test_voltmeter_behind_a_wrong_tap(check_lone_sensor):
    builder = NetworkBuilder()
    primary, secondary = builder.add_node(), builder.add_node(400)
    builder.add_source(primary, u_ref=0.97)
    transformer = builder.add_transformer(primary, secondary, 4e5, uk=0.04, tap_pos=1)
    builder.add_power_sensor(builder.add_load(secondary, 1.4e5 + 4e4j), 3e3)
    builder.add_voltage_sensor(primary, 2e-3)
    voltmeter = builder.add_voltage_sensor(secondary, 2e-3)
    readings = PowerFlow(builder.dataset).simulate_readings()
    builder.elements[transformer]["tap_pos"] = 0

    check_lone_sensor(builder.dataset, readings, "undervoltage", voltmeter)
