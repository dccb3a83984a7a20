"""The calibration must not learn an event in the grid as the fault of a good sensor."""

import copy

import numpy as np
import pytest

from gridse_check.estimate import get_node_column
from gridse_check.event_grid import EventGrid, Metering
from gridse_check.reference.dataset import remove_elements
from gridse_check.simulation import PowerFlow
from small_networks import find_element
from test_large_customer import CustomerGrid


class History:
    """Snapshots of `grid`, of which the first 18 are of its normal state. Changes of `truth` are not reported."""

    def __init__(self, grid, seed=1):
        self.grid, self.rng, self.snapshots = grid, np.random.default_rng(seed), []
        self.truth = grid.draw_true_dataset(self.rng)
        self.add_snapshots(18)

    def change_truth(self, element_id, **attributes):
        find_element(self.truth, element_id).update(attributes)

    def scale_loads(self, load_ids, factor):
        for load in (find_element(self.truth, load_id) for load_id in load_ids):
            load.update(p_specified=factor * load["p_specified"], q_specified=factor * load["q_specified"])

    def add_snapshots(self, count, frozen_ids=(), silent_ids=()):
        flow = PowerFlow(self.truth)
        frozen = {sensor_id: copy.copy(find_element(self.snapshots[-1], sensor_id)) for sensor_id in frozen_ids}
        for _ in range(count):
            snapshot = flow.simulate_readings(self.rng)
            for sensor_id, reading in frozen.items():
                find_element(snapshot, sensor_id).update(reading)
            self.snapshots.append(remove_elements(snapshot, set(silent_ids)))

    def calibrate_network(self, case):
        """Returns the kinds of the findings by ID."""
        case.write_files(self.grid.dataset, self.snapshots)
        return {finding["id"]: finding["kind"] for finding in case.calibrate_files()["findings"]}


def list_power_meters(grid, chain):
    return [meter for meter in chain.meters if "p_sigma" in grid.elements[meter]]


def check_corrected_tap(case, history, transformer, position):
    """Reports the true position, and estimates exact readings with the calibration from before that."""
    truth = PowerFlow(history.truth)
    find_element(history.grid.dataset, transformer)["tap_pos"] = position
    case.write_files(history.grid.dataset, [truth.simulate_readings()])
    (estimate,) = case.estimate_files("--calibration=calibration.json")
    assert estimate.named_element_ids == set()
    assert abs(get_node_column(estimate.output, "u_pu") - abs(truth.node_voltages)).max() < 0.003


def test_outage_of_a_substation_is_not_learned(case):
    grid = EventGrid(Metering.SCADA)
    history = History(grid)
    history.change_truth(grid.substations[1].transformers[0], to_status=0)
    history.add_snapshots(24)

    assert history.calibrate_network(case) == {}


def test_closed_tie_inside_a_feeder_is_not_learned(case):
    grid = EventGrid(Metering.DENSE)
    tie = grid.add_line(grid.feeders[0].nodes[4], grid.feeders[0].nodes[1], 20, i_n=300, to_status=0)
    history = History(grid)
    history.change_truth(tie, to_status=1)
    history.add_snapshots(42)

    assert "faulty_sensor" not in history.calibrate_network(case).values()


def test_closed_tie_between_feeders_is_not_learned(case):
    grid = EventGrid(Metering.DENSE)
    tie = grid.add_line(grid.feeders[1].nodes[1], grid.feeders[2].nodes[1], i_n=300, to_status=0)
    for feeder in grid.feeders:
        grid.elements[feeder.branches[0]]["i_n"] = 600
    history = History(grid)
    history.scale_loads(grid.feeders[1].loads, 1.1)
    history.change_truth(tie, to_status=1)
    history.add_snapshots(42)

    assert "faulty_sensor" not in history.calibrate_network(case).values()


def test_faulty_flow_sensor_is_listed_if_no_tie_explains_it(case):
    grid = EventGrid(Metering.DENSE)
    history = History(grid)
    history.add_snapshots(24)
    faulty_ids = [village.head_sensor for village in grid.villages[::3]]
    for snapshot in history.snapshots:
        for sensor_id in faulty_ids:
            find_element(snapshot, sensor_id)["p_measured"] *= -1

    assert history.calibrate_network(case) == dict.fromkeys(faulty_ids, "faulty_sensor")


def test_meter_of_an_overload_is_not_listed(case):
    grid = EventGrid(Metering.DENSE)
    secondary, customer = grid.add_node(400), grid.add_node(400)
    grid.add_transformer(grid.feeders[1].nodes[0], secondary, 50e3, uk=0.04)
    grid.add_line(secondary, customer, 0.2, i_n=72)
    load = grid.add_load(customer, 3e3 + 1e3j)
    grid.add_power_sensor(load, 240)
    grid.dataset = remove_elements(grid.dataset, set(list_power_meters(grid, grid.feeders[1])[::2]))
    history = History(grid)
    history.change_truth(load, p_specified=70e3)
    history.snapshots.clear()
    history.add_snapshots(42)

    assert history.calibrate_network(case) == {}


def test_good_meter_beside_idle_unmetered_loads_is_not_listed(case):
    grid, rng = CustomerGrid(3e5, 24, ["head", "transformer"]), np.random.default_rng(1)
    for line in grid.dataset["line"]:
        line["i_n"] = 350
    idle_ids = [grid.add_load(line["to_node"], 1.5e5 + 4.5e4j) for line in grid.dataset["line"][27:31]]
    snapshots = []
    for _ in range(24):
        truth = copy.deepcopy(grid.dataset)
        factors = dict.fromkeys(idle_ids, 0) | {grid.customer: rng.normal(2, 0.06)}
        for load in truth["sym_load"]:
            factor = factors.get(load["id"], rng.normal(0.7, 0.14))
            load.update(p_specified=factor * load["p_specified"], q_specified=factor * load["q_specified"])
        snapshots.append(PowerFlow(truth).simulate_readings(rng))
    case.write_files(grid.dataset, snapshots)

    assert grid.meter not in {finding["id"] for finding in case.calibrate_files()["findings"]}


@pytest.mark.xfail(strict=True, raises=LookupError, reason="K27: its fault probability is just below 0.99")
def test_high_meter_that_other_readings_refute_is_rejected_and_listed(case):
    meter = 545261251
    case.generate_files("--seed=86", "--scale=0.03", "--conditions=field", "--snapshots=60", "--snapshot-step=30")
    assert meter in next(case.iterate_generated_snapshots()).bad_sensor_ids

    findings = {finding["id"]: finding["kind"] for finding in case.calibrate_files()["findings"]}

    assert np.mean([meter in estimate.rejected_sensor_ids for estimate in case.estimate_files()]) > 0.8
    assert findings[meter] == "faulty_sensor"


def test_flow_that_contradicts_the_priors_of_silent_meters_is_not_listed(case):
    grid = EventGrid(Metering.DENSE)
    village = grid.villages[0]
    history = History(grid)
    history.scale_loads(village.loads, 2.2)
    history.add_snapshots(42, silent_ids=village.meters)

    assert history.calibrate_network(case) == {}


@pytest.mark.parametrize("snapshot_count", [12, 42])
def test_flow_that_contradicts_frozen_meters_is_not_listed(case, snapshot_count):
    """After 12 snapshots, the meters are not yet listed as frozen."""
    grid = EventGrid(Metering.DENSE)
    village = grid.villages[0]
    history = History(grid)
    history.scale_loads(village.loads, 1.5)
    frozen_ids = list_power_meters(grid, village)
    history.add_snapshots(snapshot_count, frozen_ids, silent_ids=set(village.meters) - set(frozen_ids))

    assert "faulty_sensor" not in history.calibrate_network(case).values()


def test_all_meters_of_a_frozen_feeder_are_listed(case):
    grid = EventGrid(Metering.DENSE)
    frozen_ids = list_power_meters(grid, grid.feeders[0]) + list_power_meters(grid, grid.villages[0])
    history = History(grid)
    history.add_snapshots(30, frozen_ids=frozen_ids)

    assert history.calibrate_network(case) == dict.fromkeys(frozen_ids, "frozen_sensor")


def test_lone_meter_behind_a_bad_joint_is_neither_listed_nor_corrected(case):
    grid = EventGrid(Metering.DENSE)
    village = grid.villages[0]
    history = History(grid)
    history.change_truth(village.branches[-1], r1=0.6)
    history.add_snapshots(42)

    assert history.calibrate_network(case) == {}
    (*_, estimate) = case.estimate_files("--calibration=calibration.json")
    assert estimate.compute_normalized_errors(abs(PowerFlow(history.truth).node_voltages)).max() < 6


@pytest.mark.parametrize("position", [-3, 5])
def test_tap_that_is_many_steps_off_is_listed(case, position):
    grid = EventGrid(Metering.DENSE)
    (transformer,) = grid.substations[0].transformers
    history = History(grid)
    history.change_truth(transformer, tap_pos=position)
    history.add_snapshots(30)
    case.write_files(grid.dataset, history.snapshots)

    findings = case.calibrate_files()["findings"]

    assert [(item["id"], item["kind"], item["estimated"]) for item in findings] == [
        (transformer, "wrong_tap", position)
    ]


def test_tap_of_a_three_winding_transformer_is_listed_until_it_is_reported(case):
    grid = EventGrid(Metering.DENSE)
    busbars = [grid.add_node(), grid.add_node()]
    ratings = {"u1": 110e3, "u2": 20e3, "u3": 20e3, "sn_1": 40e6, "sn_2": 20e6, "sn_3": 20e6, "i0": 0.001, "p0": 1e4}
    losses = {f"{name}_{pair}": value for name, value in (("uk", 0.1), ("pk", 1e5)) for pair in (12, 13, 23)}
    sides = {f"{name}_{side}": 1 for name in ("status", "winding") for side in (1, 2, 3)}
    nodes = {"node_1": grid.substations[0].high_node, "node_2": busbars[0], "node_3": busbars[1]}
    taps = {"tap_side": 0, "tap_pos": 0, "tap_min": -9, "tap_max": 9, "tap_size": 1650, "clock_12": 0, "clock_13": 0}
    transformer = grid.add_element("three_winding_transformer", **ratings | losses | sides | nodes | taps)
    for busbar in busbars:
        grid.add_power_sensor(grid.add_load(busbar, 5e6 + 1e6j), 5e4)
        grid.add_voltage_sensor(busbar)
        grid.add_voltage_sensor(busbar)
    history = History(grid)
    history.change_truth(transformer, tap_pos=2)
    history.add_snapshots(30)

    assert history.calibrate_network(case) == {transformer: "wrong_tap"}
    check_corrected_tap(case, history, transformer, 2)


def test_tap_behind_a_lone_meter_is_not_corrected_twice(case):
    grid = EventGrid(Metering.SPARSE)
    transformer = grid.villages[0].branches[0]
    history = History(grid)
    history.change_truth(transformer, tap_pos=-1)
    history.snapshots.clear()
    history.add_snapshots(42)
    history.calibrate_network(case)

    check_corrected_tap(case, history, transformer, -1)
