"""A flow reading far above its branch's rating, which only priors contradict."""

import pytest

from gridse_check.event_grid import VILLAGE_RATING, EventGrid, Metering
from gridse_check.events import EventScenario
from small_networks import MeteredFeeder, find_element


@pytest.mark.parametrize("loading", [2.5, 4, 6, 10])
@pytest.mark.parametrize("sensor_fault", [0.003, 0.01])
def test_gross_error_of_the_only_flow_reading_is_rejected_or_suspect(case, loading, sensor_fault):
    scenario = EventScenario(EventGrid(Metering.SPARSE), seed=1)
    feeder, village = scenario.grid.feeders[1], scenario.grid.villages[1]
    scenario.dead_ids.update([feeder.head_sensor, *feeder.meters, *village.meters])
    scenario.reading_changes[village.head_sensor] = {"p_measured": -loading * VILLAGE_RATING}
    case.tolerances = {"sensor_fault": sensor_fault}

    assert scenario.estimate_and_compare(case).list_wrong_nodes(village.nodes) == []


def test_extreme_flow_that_other_readings_confirm_is_not_suspect(case):
    feeder = MeteredFeeder()
    feeder.elements[feeder.lines[3]]["i_n"] = 5

    estimate = case.estimate_network(feeder.simulate_network())

    assert find_element(estimate.output, feeder.lines[3])["loading"] > 10
    assert estimate.suspect_zones == []
