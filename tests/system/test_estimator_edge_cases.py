"""Network and sensor configurations on which state estimators commonly fail."""

import math

import pytest

from gridse_check.case import CommandError
from gridse_check.reference.dataset import apply_snapshot, remove_elements
from gridse_check.simulation import PowerFlow
from small_networks import (
    Feeder,
    MeteredFeeder,
    assert_inaccurate_nodes_are_suspect,
    assert_matches_reference,
    find_element,
)

pytestmark = pytest.mark.usefixtures("declared_tolerances")


def estimate_and_check_batch(case, feeder, snapshots, zone_option):
    case.write_files(feeder.simulate_network(), snapshots)
    estimates = case.estimate_files(zone_option)
    for estimate, snapshot in zip(estimates, snapshots, strict=True):
        assert_matches_reference(estimate, apply_snapshot(feeder.dataset, snapshot))
    return estimates


def estimate_and_check(case, feeder, zone_option):
    (estimate,) = estimate_and_check_batch(case, feeder, [feeder.simulate_snapshot()], zone_option)
    return estimate


def test_unmetered_leaf_load_is_observable_from_upstream(case, zone_option):
    feeder = Feeder(6)
    feeder.add_voltage_sensor(feeder.nodes[0])
    feeder.add_power_sensor(feeder.lines[0], sigma=100)
    *metered_loads, leaf_load = feeder.loads.values()
    for load in metered_loads:
        feeder.add_power_sensor(load, sigma=100)

    estimate = estimate_and_check(case, feeder, zone_option)

    assert set(estimate.statuses) == {"estimated"}
    assert estimate.elements[leaf_load]["p"] == pytest.approx(feeder.elements[leaf_load]["p_specified"], rel=0.01)


@pytest.mark.parametrize("impedance", [1e-4, 1e-7, 1e-10])
def test_near_zero_impedance_at_the_source_ahead_of_a_mesh(case, zone_option, impedance):
    feeder = Feeder(6)
    feeder.add_line(feeder.nodes[1], feeder.nodes[5])
    feeder.add_line(feeder.nodes[2], feeder.nodes[4])
    feeder.add_voltage_sensor(feeder.nodes[0])
    for appliance in (feeder.source, *feeder.loads.values()):
        feeder.add_power_sensor(appliance)
    feeder.elements[feeder.lines[0]].update(r1=1e-4, x1=1e-4, c1=0)
    well_conditioned, network = feeder.simulate_network(), feeder.simulate_network()
    find_element(network, feeder.lines[0]).update(r1=impedance, x1=impedance)

    estimate = case.estimate_network(network, zone_option, "--weights")

    assert set(estimate.statuses) == {"estimated"}
    assert_matches_reference(estimate, well_conditioned)


def test_busbars_joined_by_a_closed_switch_share_their_readings(case, zone_option):
    feeder = Feeder(2)
    first_busbar, second_busbar = feeder.nodes[1], feeder.add_node()
    switch = feeder.add_branch("link", first_busbar, second_busbar)
    feeder.add_power_sensor(feeder.loads[first_busbar], sigma=100)
    feeder.add_power_sensor(feeder.add_load(second_busbar, 1e6), sigma=100)
    for busbar in (first_busbar, second_busbar):
        feeder.add_voltage_sensor(busbar, sigma_pu=1e-3)

    estimate = estimate_and_check(case, feeder, zone_option)

    elements, sensor_sigma_pu = estimate.elements, math.hypot(1e-3, estimate.report["tolerances"]["instrument"])
    assert elements[first_busbar]["u_pu"] == elements[second_busbar]["u_pu"]
    assert elements[first_busbar]["u_sigma_pu"] == pytest.approx(sensor_sigma_pu / math.sqrt(2), rel=1e-3)
    assert elements[switch]["p_from"] == pytest.approx(1e6, rel=1e-3)


@pytest.mark.parametrize("open_ends", [["from_status"], ["to_status"], ["from_status", "to_status"]], ids="+".join)
def test_leaf_isolated_from_either_end_of_its_line(case, zone_option, open_ends):
    feeder = MeteredFeeder()
    feeder.elements[feeder.lines[-1]].update(dict.fromkeys(open_ends, 0))

    estimate = estimate_and_check(case, feeder, zone_option)

    assert estimate.statuses.tolist() == ["estimated"] * 11 + ["deenergized"]
    assert estimate.elements[feeder.nodes[-1]]["u_pu"] == 0
    draws_charging_current = estimate.elements[feeder.lines[-1]]["q_from"] < 0
    assert draws_charging_current == ("from_status" not in open_ends)


def test_section_is_deenergized_and_restored(case, zone_option):
    feeder = MeteredFeeder()
    normal = feeder.simulate_snapshot()
    outage = feeder.simulate_snapshot({"line": [{"id": feeder.lines[4], "from_status": 0}]})

    before, during, after = estimate_and_check_batch(case, feeder, [normal, outage, normal], zone_option)

    assert during.statuses.tolist() == ["estimated"] * 5 + ["deenergized"] * 7
    assert after == before


def test_closing_a_tie_that_was_open_at_load_time(case, zone_option):
    feeder = MeteredFeeder()
    tie = feeder.add_line(feeder.nodes[0], feeder.nodes[-1], from_status=0, to_status=0)
    feeder.add_power_sensor(tie)
    closing = {"line": [{"id": tie, "from_status": 1, "to_status": 1}]}
    snapshots = [feeder.simulate_snapshot(), feeder.simulate_snapshot(closing)]

    radial, meshed = estimate_and_check_batch(case, feeder, snapshots, zone_option)

    assert radial.elements[tie]["p_from"] == 0
    assert meshed.elements[tie]["p_from"] == pytest.approx(radial.elements[feeder.source]["p"] / 2, rel=0.02)


@pytest.mark.parametrize("sigma", [math.inf, 1e300])
def test_infinite_sigma_equals_an_absent_reading(case, zone_option, sigma):
    feeder = Feeder(4)
    feeder.add_voltage_sensor(feeder.nodes[0])
    voltage_sensor = feeder.add_voltage_sensor(feeder.nodes[-1], has_angle=True)
    *_, power_sensor = (feeder.add_power_sensor(line) for line in feeder.lines)
    disabled = feeder.simulate_snapshot()
    absent = remove_elements(disabled, {voltage_sensor, power_sensor})
    find_element(disabled, voltage_sensor).update(u_sigma=sigma)
    find_element(disabled, power_sensor).update(p_sigma=sigma, q_sigma=sigma)

    with_disabled, with_absent = estimate_and_check_batch(case, feeder, [disabled, absent], zone_option)

    is_silent_zone = any(zone["node_ids"] == feeder.nodes[-1:] for zone in with_absent.report["zones"])
    assert with_absent.statuses.tolist() == ["estimated"] * 3 + ["unobservable" if is_silent_zone else "inferred"]
    assert with_disabled.output["node"] == with_absent.output["node"]


@pytest.mark.parametrize("sigma", [0, -1, None])
@pytest.mark.parametrize("attribute", ["u_sigma", "p_sigma", "q_sigma"])
def test_invalid_sigma_is_an_error_that_names_the_sensor(case, zone_option, attribute, sigma):
    feeder = MeteredFeeder()
    network = feeder.simulate_network()
    sensor = feeder.voltage_sensors[1] if attribute == "u_sigma" else feeder.line_sensors[1]
    find_element(network, sensor)[attribute] = sigma

    with pytest.raises(CommandError, match=rf"(?s)exited with 2.*sensor {sensor}\b.*{attribute}"):
        case.estimate_network(network, zone_option)

    assert not (case.directory / "output.json").exists()


def test_reading_of_a_disconnected_load_changes_no_voltage(case, zone_option):
    feeder = MeteredFeeder()
    node = feeder.nodes[5]
    feeder.elements[feeder.loads[node]]["status"] = 0
    network = feeder.simulate_network()
    expected = estimate_and_check(case, feeder, zone_option)
    find_element(network, feeder.load_sensors[node])["p_measured"] = 1e6

    assert case.estimate_network(network, zone_option).output["node"] == expected.output["node"]


def test_nominal_voltage_readings_in_a_deenergized_section_make_it_suspect(case, zone_option):
    feeder = MeteredFeeder()
    network = feeder.simulate_network()
    find_element(network, feeder.lines[7])["from_status"] = 0

    estimate = case.estimate_network(network, zone_option)

    assert estimate.statuses[8:].tolist() == ["deenergized"] * 4
    assert estimate.suspect_node_ids >= set(feeder.nodes[8:])


def test_sensor_on_an_unknown_element_is_an_error(case, zone_option):
    feeder = MeteredFeeder()
    network = feeder.simulate_network()
    find_element(network, feeder.line_sensors[0])["measured_object"] = 999

    with pytest.raises(CommandError, match=rf"sensor {feeder.line_sensors[0]}\b.*measured_object.*999"):
        case.estimate_network(network, zone_option)


def test_reading_of_an_unknown_sensor_is_an_error(case, zone_option):
    case.write_files(MeteredFeeder().simulate_network(), [{"sym_voltage_sensor": [{"id": 999, "u_measured": 20e3}]}])

    with pytest.raises(CommandError, match="sym_voltage_sensor 999"):
        case.estimate_files(zone_option)


def test_dependent_readings_do_not_determine_a_node(case, zone_option):
    feeder = Feeder(3)
    feeder.add_voltage_sensor(feeder.nodes[0])
    feeder.add_power_sensor(feeder.source)
    feeder.add_power_sensor(feeder.lines[0])

    estimate = estimate_and_check(case, feeder, zone_option)

    assert estimate.statuses.tolist() == ["estimated", "estimated", "inferred"]
    assert "p_from" not in estimate.elements[feeder.lines[1]]


def simulate_inconsistent_powers(feeder, power):
    network = feeder.simulate_network()
    for index in range(8, 12):
        find_element(network, feeder.load_sensors[feeder.nodes[index]]).update(p_measured=power, q_measured=-power)
        find_element(network, feeder.line_sensors[index - 1]).update(p_measured=power * (-1) ** index, q_measured=power)
    return network


@pytest.mark.parametrize("power", [1e8, 1e11, 1e200])
def test_diverging_zone_leaves_no_wrong_value_unflagged(case, zone_option, power):
    feeder = MeteredFeeder()

    estimate = case.estimate_network(simulate_inconsistent_powers(feeder, power), zone_option, "--keep-bad-data")

    assert_inaccurate_nodes_are_suspect(estimate, feeder)


@pytest.mark.parametrize("power", [1e8, 1e11, 1e200])
@pytest.mark.parametrize("declared_tolerances", [{}], ids=["default_tolerances"], indirect=True)
def test_inconsistent_readings_do_not_affect_the_rest_of_the_feeder(case, zone_option, power):
    feeder = MeteredFeeder()

    estimate = case.estimate_network(simulate_inconsistent_powers(feeder, power), zone_option)

    assert_inaccurate_nodes_are_suspect(estimate, feeder)
    assert estimate.statuses[:3].tolist() == ["estimated"] * 3
    assert estimate.compute_errors(PowerFlow(feeder.dataset).node_voltages)[:3].max() < 5e-3
