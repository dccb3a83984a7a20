"""Outages that the switch states report, and that cross the border between two feeders."""

import pytest

from gridse_check.event_grid import EventGrid, Metering
from gridse_check.events import EventScenario


@pytest.mark.parametrize("metering", Metering)
def test_deenergized_busbar_deenergizes_its_feeders(case, metering):
    scenario = EventScenario(EventGrid(metering), seed=1)
    substation = scenario.grid.substations[1]
    scenario.report_state(substation.transformers[0], to_status=0)
    scenario.change_truth(substation.transformers[0], to_status=0)

    outcome = scenario.estimate_and_compare(case)

    deenergized_ids = {node["id"] for node in outcome.estimate.output["node"] if node["status"] == "deenergized"}
    assert deenergized_ids == scenario.grid.list_dependent_nodes(substation.busbar)
    assert (outcome.wrong, outcome.estimate.suspect_zones) == ({}, [])
