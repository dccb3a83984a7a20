"""The console of a per-phase cluster shows each bus by its worst phase."""

import re

import numpy as np
from playwright.sync_api import expect

from cluster.harness import SMALL_SCALE


def test_extremes_card_and_trend_name_the_phase(start_cluster, open_console):
    cluster = start_cluster("--demo", *SMALL_SCALE, "--three-phase", "--switch-every", 1000)
    cluster.wait_for_next_estimate()
    with open_console(cluster) as console:
        estimate = cluster.read_estimate(console.pause_display()).json()
        buses, phases = estimate["buses"], estimate["phases"]
        summary = console.get_region("Summary")
        for title, name, find_row in ("Highest", "max", np.nanargmax), ("Lowest", "min", np.nanargmin):
            magnitudes = np.array(buses[f"u_{name}_pu"], dtype=float)
            row = find_row(np.where(buses["ungrounded"], np.nan, magnitudes))
            label = "ABC"[buses[f"{name}_phase"][row] - 1]
            figure = summary.get_by_role("button", name=f"{title} voltage")
            expect(figure).to_contain_text(f"{magnitudes[row]:.4f} pu {label}")
        figure.click()
        card = console.get_region("Selected bus")
        for bus_id, phase, u_pu in zip(phases["bus_id"], phases["phase"], phases["u_pu"], strict=True):
            if bus_id == buses["id"][row]:
                expect(card).to_contain_text(re.compile(rf"Phase {'ABC'[phase - 1]}\s*{u_pu:.4f} ±"))
        expect(console.get_region("Trend")).to_contain_text(re.compile("Phase [ABC]"))
        expect(console.get_region("Trend").get_by_role("img", name=re.compile(r"Chart of [1-9]"))).to_be_visible()
        console.open_tab("Borders")
        expect(console.page.get_by_text("Identical").first).to_be_visible()
        expect(console.page.get_by_text("Different", exact=True)).to_have_count(0)
        console.page.screenshot(path=console.screenshot_directory / "phases.png")
