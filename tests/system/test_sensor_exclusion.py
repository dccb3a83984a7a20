"""The network file's `gridse.excluded_sensors`."""

import json

import pytest

from gridse_check.case import CommandError
from gridse_check.reference.dataset import remove_elements
from small_networks import MeteredFeeder, assert_matches_reference, find_element

pytestmark = pytest.mark.usefixtures("declared_tolerances")


def estimate_with_exclusions(case, network, sensor_ids, *options):
    case.write_files(network)
    path = case.directory / "input.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"excluded_sensors": sensor_ids}}))
    return case.estimate_files(*options)[0]


def test_estimate_equals_that_of_the_network_without_the_sensors(case, zone_option):
    feeder = MeteredFeeder()
    network = feeder.simulate_network()
    excluded_ids = [feeder.voltage_sensors[3], feeder.line_sensors[4], feeder.source_sensor]
    find_element(network, excluded_ids[0])["u_measured"] *= 1.2

    estimate = estimate_with_exclusions(case, network, excluded_ids, zone_option)

    assert_matches_reference(estimate, remove_elements(network, set(excluded_ids)))
    for sensor_id in excluded_ids:
        assert find_element(estimate.output, sensor_id) == {"id": sensor_id, "energized": 0, "rejected": False}


def test_excluded_id_must_be_a_sensor(case):
    feeder = MeteredFeeder()
    with pytest.raises(CommandError, match=f"excluded_sensors: sensor {feeder.lines[0]} does not exist"):
        estimate_with_exclusions(case, feeder.simulate_network(), [feeder.lines[0]])
