"""The charts and the card of a per-phase cluster keep to one voltage, and have a gap where it has no value."""

import re

import pytest
from playwright.sync_api import expect

from cluster.harness import wait_until
from cluster.test_alarm_lost_readings import publish_readings
from cluster.test_phase_alarms import ZONE_STATUSES, PhaseSite
from cluster.test_reports import OPTIONS, wait_for_aggregates
from imported_models import BASES, FEEDER, import_model, write_circuit
from phase_cases import PhaseCase

UNGROUNDED_SERVICE = """
new transformer.mill phases=3 windings=2 buses=[fork mill] conns=[delta delta] kvs=[12.47 0.48] kvas=[500 500] xhl=3
new load.mill bus1=mill phases=3 conn=delta kv=0.48 kw=100 kvar=30
new transformer.bank_a phases=1 buses=[reg_in.1 yard.1] kvs=[7.2 7.2] kvas=[500 500] xhl=1
new transformer.bank_b phases=1 buses=[reg_in.2 yard.2] kvs=[7.2 7.2] kvas=[500 500] xhl=1
new load.yard_a bus1=yard.1 phases=1 kv=7.2 kw=40 kvar=10
new load.yard_b bus1=yard.2 phases=1 kv=7.2 kw=40 kvar=10
"""
DURATIONS = "1.25 min", "1 day"


@pytest.fixture
def site(start_cluster, run_gridse, gridse_binary, tmp_path):
    """Has one estimate."""
    model = import_model(gridse_binary, write_circuit(tmp_path, FEEDER + UNGROUNDED_SERVICE + BASES), tmp_path)
    site = PhaseSite(PhaseCase(run_gridse, tmp_path), model)
    site.start(lambda *arguments, network: start_cluster(*arguments, *OPTIONS, "--network", network))
    site.publish_snapshot()
    return site


def read_phase(site, name, phase, column="u_pu"):
    """Return the newest estimate's value, as the console formats it."""
    table = site.cluster.exchange_json("GET", f"/v1/estimates/latest?bus={site.model.get_id(name)}")["phases"]
    return f"{table[column][table['phase'].index(phase)]:.4f}"


def select_phase(console, site, name, label):
    console.search_element(str(site.model.get_id(name)))
    expect(console.get_region("Selected bus").get_by_role("heading")).to_have_text(name)
    console.get_region("Trend").get_by_label("Phase").select_option(label=f"Phase {label}")


def show_newest_estimate(console, cluster):
    wait_for_aggregates(cluster)
    snapshot_id = cluster.exchange_json("GET", "/v1/estimates/latest")["snapshot_id"]
    wait_until(lambda: console.get_snapshot_id() == snapshot_id, "the newest estimate is displayed")


def test_profile_follows_one_conductor_from_the_source_and_both_trends_show_line_voltages(site, open_console):
    with open_console(site.cluster) as console:
        show_newest_estimate(console, site.cluster)
        # Phase B supplies the center tap, whose legs are numbered A and B.
        select_phase(console, site, "house", "A")
        path = [("sourcebus", 2), *((name, 2) for name in ("head", "reg_in", "reg_out", "fork", "pair", "pole"))]
        values = [read_phase(site, *point) for point in (*path, ("drop", 1), ("house", 1))]
        console.expect_chart(
            "Feeder profile", f"^From {values[0]} to {values[-1]} pu; lowest {min(values)}, highest {max(values)}$"
        )
        expect(console.get_chart("Feeder profile")).to_have_attribute("aria-label", f"Chart of {len(values)} voltages")

        select_phase(console, site, "mill", "BC")
        expect(console.get_region("Selected bus")).to_contain_text("Ungrounded")
        assert read_phase(site, "mill", 2, "u_line_pu") != read_phase(site, "mill", 2)
        for duration in DURATIONS:
            console.select_trend(duration)
            console.expect_chart("Trend", f"to {read_phase(site, 'mill', 2, 'u_line_pu')} pu")


def test_trends_keep_their_phase_and_end_in_a_gap_without_values(site, open_console):
    expected = read_phase(site, "fork", 3)
    with open_console(site.cluster) as console:
        select_phase(console, site, "fork", "C")
        sensor = site.network["data"]["asym_power_sensor"][0]
        readings = {"asym_power_sensor": [{name: sensor[name] for name in ("id", "p_measured", "q_measured")}]}
        for _ in range(2):
            publish_readings(site.cluster, readings, ZONE_STATUSES)
        show_newest_estimate(console, site.cluster)
        expect(console.get_region("Selected bus")).to_contain_text("Unobservable")

        for duration in DURATIONS:
            console.select_trend(duration)
            console.expect_chart("Trend", f"to {expected} pu, then a gap until")
            expect(console.get_region("Trend").get_by_label("Phase")).to_have_value("3")


def test_deenergized_phase_is_a_gap_and_no_low_voltage(site, open_console):
    expected = read_phase(site, "yard", 2)
    transformer = site.model.get_element("Transformer.bank_b", site.actual)
    transformer["from_status"] = 0
    update = {"transformer": [{"id": transformer["id"], "from_status": 0}]}
    site.cluster.exchange_json("POST", "/v1/topology/changes", json={"request_id": "open", "update": update})
    for _ in range(2):
        site.publish_snapshot()
    with open_console(site.cluster) as console:
        show_newest_estimate(console, site.cluster)
        summary = console.get_region("Summary")
        expect(summary.get_by_role("button", name="Lowest voltage")).to_contain_text(re.compile(r"0\.[89]\d+ pu"))
        expect(summary.get_by_role("button", name="De-energized buses")).to_contain_text("1 D")
        select_phase(console, site, "yard", "B")
        expect(console.get_region("Selected bus")).not_to_contain_text("Line to line")

        for duration in DURATIONS:
            console.select_trend(duration)
            console.expect_chart("Trend", f"to {expected} pu, then a gap until .*; lowest (1|0.9)")
            expect(console.get_region("Trend").get_by_role("img", name="deenergized")).to_be_visible()
