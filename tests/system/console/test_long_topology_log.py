"""The work of the console's start must not grow with the topology log."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from gridse_check.reference.dataset import write_dataset

from .test_switch_states import NETWORK, PERIOD_MS, publish_estimate

# Over twice the 256 records of a log archive, so that a start from the newest archive would pass.
CHANGE_COUNT = 600


@pytest.mark.xfail(strict=True, raises=OverflowError, reason="the console reads every change since the activation")
def test_start_reads_only_recent_changes(start_cluster, open_console, tmp_path):
    write_dataset(tmp_path / "input.json", NETWORK.dataset)
    cluster = start_cluster("--network", tmp_path / "input.json", "--workers", 2, "--period-ms", PERIOD_MS)

    def post_change(index):
        update = {"line": [{"id": NETWORK.lines[1], "from_status": index % 2}]}
        request = {"request_id": f"change-{index}", "update": update}
        return cluster.exchange_json("POST", "/v1/topology/changes", json=request)["topology_version"]

    with ThreadPoolExecutor(16) as executor:
        versions = set(executor.map(post_change, range(CHANGE_COUNT)))
    assert len(versions) == CHANGE_COUNT
    publish_estimate(cluster)

    read_versions = set()

    def record_versions(route):
        response = route.fetch()
        if response.ok:
            read_versions.update(change["topology_version"] for change in response.json()["changes"])
        route.fulfill(response=response)

    def is_past_last_change(request):
        match = re.search(r"/topology/changes\?after=(\d+)", request.url)
        return match is not None and int(match[1]) >= max(versions)

    with open_console(cluster) as console:
        # The first page load has started before a route could be added, so a second one is measured.
        console.page.goto("about:blank")
        console.page.route(re.compile(r"/topology/changes\?"), record_versions)
        with console.page.expect_request(is_past_last_change):
            console.page.goto(f"{console.url}#token={console.token}")

    if (read_count := len(read_versions & versions)) > CHANGE_COUNT // 2:
        raise OverflowError(f"the console read {read_count} of {CHANGE_COUNT} changes at its start")
