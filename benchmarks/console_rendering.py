"""Times the console of a running cluster in headless Chromium, without a GPU."""

import argparse
import json
import shutil
import time
from pathlib import Path

import numpy as np
from playwright.sync_api import sync_playwright

# Zooms in and out with one wheel event per frame, and returns the intervals between the frames.
MEASURE_FRAME_INTERVALS = """async (viewport) => {
    const waitForFrame = () => new Promise(requestAnimationFrame);
    const intervals = [];
    for (let frame = 0, previousTime = await waitForFrame(); frame < 600; frame++) {
        const deltaY = frame % 100 < 50 ? -10 : 10;
        viewport.dispatchEvent(new WheelEvent("wheel", {deltaY, clientX: 600, clientY: 400, view: window}));
        const time = await waitForFrame();
        intervals.push(time - previousTime);
        previousTime = time;
    }
    return intervals;
}"""

# Reading a pixel forces the rasterization.
MEASURE_REDRAW = """(overviewButton) => {
    const startTime = performance.now();
    overviewButton.click();
    document.querySelector(".viewport canvas").getContext("2d").getImageData(0, 0, 1, 1);
    return performance.now() - startTime;
}"""


def print_percentiles(label: str, durations_ms: list[float]) -> None:
    p50, p99, maximum = np.percentile(durations_ms, [50, 99, 100])
    print(f"{label}: p50 {p50:.0f} ms, p99 {p99:.0f} ms, max {maximum:.0f} ms, of {len(durations_ms)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path, help="the cluster's cluster.json")
    cluster = json.loads(parser.parse_args().cluster_file.read_text())
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--disable-gpu"])
        page = browser.new_page(viewport={"width": 1920, "height": 1080})
        page.goto(cluster["gateways"][0])
        page.get_by_label("Access token").fill(cluster["token"])
        start_time = time.monotonic()
        page.keyboard.press("Enter")
        page.get_by_role("region", name="Selected bus").wait_for()
        print(f"sign-in to first estimate: {time.monotonic() - start_time:.1f} s")
        print_percentiles("frame interval while zooming", page.locator(".viewport").evaluate(MEASURE_FRAME_INTERVALS))
        overview_button = page.get_by_role("button", name="Overview")
        print_percentiles("redraw of the whole map", [overview_button.evaluate(MEASURE_REDRAW) for _ in range(20)])


if __name__ == "__main__":
    main()
