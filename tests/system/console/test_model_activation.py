"""The console across a model activation."""

import pytest
from playwright.sync_api import expect

from cluster.harness import SMALL_SCALE
from cluster.model_revision import ADDED_BUS_ID, ADDED_BUS_NAME, write_revision


@pytest.fixture(scope="module")
def cluster(start_cluster):
    return start_cluster("--demo", *SMALL_SCALE)


def test_console_reloads_with_the_new_model(console, cluster, run_gridse, tmp_path):
    (tmp_path / "network.json").write_bytes(cluster.send_request("GET", "/v1/topology/1/network").content)
    write_revision(tmp_path / "network.json", tmp_path / "revision.json")
    run_gridse("model", "activate", tmp_path / "revision.json", "--cluster", cluster.cluster_file)
    console.wait_for_version(cluster.exchange_json("GET", "/v1/topology/latest")["model_version"])
    expect(console.get_region("Selected bus")).to_be_visible()
    console.search_element(ADDED_BUS_NAME)
    expect(console.get_region("Selected bus")).to_contain_text(str(ADDED_BUS_ID))
    expect(console.mode).to_have_text("Live")
