"""Trends, the selection and alarms of a feeder whose voltage falls from bus to bus."""

import json
import re

import pytest
from playwright.sync_api import expect

from cluster.harness import wait_until
from cluster.test_alarm_lost_readings import PERIOD_MS, publish_readings
from cluster.test_reports import OPTIONS, wait_for_aggregates
from gridse_check.reference.dataset import apply_update, write_dataset
from gridse_check.simulation import PowerFlow
from small_networks import Feeder

from .test_phase_charts import DURATIONS

NAMES = "Head", "Middle", "End"


@pytest.fixture
def feeder():
    feeder = Feeder(node_count=len(NAMES))
    for node in feeder.nodes:
        feeder.add_voltage_sensor(node)
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)
    feeder.elements[feeder.lines[-1]]["r1"] = 200
    return feeder


@pytest.fixture
def cluster(start_cluster, feeder, tmp_path):
    path = tmp_path / "network.json"
    write_dataset(path, feeder.dataset)
    names = dict(zip(feeder.nodes, NAMES, strict=True))
    path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"names": names}}))
    cluster = start_cluster("--network", path, "--period-ms", PERIOD_MS, "--workers", 2, *OPTIONS)
    cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})
    publish_readings(cluster, PowerFlow(feeder.dataset).simulate_readings())
    return cluster


def test_trends_selection_and_cleared_alarms_follow_their_bus(console, cluster, feeder, tmp_path):
    first_id, last_id = feeder.nodes[0], feeder.nodes[-1]
    sagged_pu = cluster.exchange_json("GET", f"/v1/estimates/latest?bus={last_id}")["buses"]["u_pu"][0]
    idle = apply_update(
        feeder.dataset, {"sym_load": [{"id": feeder.loads[last_id], "p_specified": 0, "q_specified": 0}]}
    )
    readings = PowerFlow(idle).simulate_readings()
    wait_until(lambda: [alarm["state"] for alarm in publish_readings(cluster, readings)] == ["cleared"], "it clears")
    console.search_element("End")

    document = json.loads((tmp_path / "network.json").read_text())
    new_ids = {first_id: last_id, last_id: first_id}
    for element in (element for elements in document["data"].values() for element in elements):
        for key in element.keys() & {"id", "node", "from_node", "to_node", "measured_object"}:
            element[key] = new_ids.get(element[key], element[key])
    document["gridse"]["names"] = dict(zip(feeder.nodes, reversed(NAMES), strict=True))
    cluster.exchange_json("POST", "/v1/models?request_id=swap", json=document)
    publish_readings(cluster, readings)
    wait_for_aggregates(cluster)

    expect(console.get_region("Selected bus")).to_contain_text(re.compile(f"^End.*Bus ID{first_id}$", re.S))
    for duration in DURATIONS:
        console.select_trend(duration)
        console.expect_chart("Trend", f"^From {sagged_pu:.4f} to (1|0.99)")
    console.open_tab("Alarms")
    expect(console.get_rows("Cleared alarms").locator(".detail").first).to_have_text("End")


def test_voltmeters_at_zero_behind_a_closed_line_show_an_alarm(console, cluster, feeder):
    opened = apply_update(feeder.dataset, {"line": [{"id": feeder.lines[0], "from_status": 0}]})
    readings = PowerFlow(opened).simulate_readings()
    wait_until(
        lambda: any(alarm["kind"] == "unreported_opening" for alarm in publish_readings(cluster, readings)),
        "the outage raises an alarm",
    )
    console.open_tab("Alarms")
    expect(console.get_rows("Active alarms", "Unreported opening")).to_contain_text("no supply")


def test_profile_starts_at_a_source_that_lacks_the_lowest_id(start_cluster, open_console, tmp_path):
    feeder = Feeder(node_count=3)
    end, _, head = feeder.nodes
    feeder.elements[feeder.source]["node"] = head
    feeder.add_voltage_sensor(head)
    for load in feeder.loads.values():
        feeder.add_power_sensor(load)
    write_dataset(tmp_path / "network.json", feeder.dataset)
    cluster = start_cluster("--network", tmp_path / "network.json", "--period-ms", PERIOD_MS, "--workers", 2)
    publish_readings(cluster, PowerFlow(feeder.dataset).simulate_readings())
    with open_console(cluster) as console:
        console.search_element(f"bus {end}")
        expect(console.get_region("Selected bus").get_by_role("heading")).to_have_text(f"bus {end}")
        expect(console.get_chart("Feeder profile")).to_have_attribute("aria-label", "Chart of 3 voltages")
