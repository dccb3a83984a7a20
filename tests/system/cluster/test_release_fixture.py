"""The data of every release reads back identically."""

import json
import math
import tarfile
import time

import pytest

from .broker import write_broker_config
from .harness import reserve_ports, wait_until
from .link_fixture import publish_readings
from .model_revision import ADDED_BUS_ID
from .release_fixture import CHANGE_COUNT, FIXTURE_DIRECTORY, FIXTURE_PATHS, PRESET, check_responses, run_cluster
from .test_watch_and_export import check_case


def check_default_aggregates(cluster, table, last_time_ms):
    """A read without newest_ids must return every stored row, except those of the renumbered bus ADDED_BUS_ID."""
    default_rows, stored_rows = (
        set(zip(*cluster.exchange_json("GET", path)[table].values(), strict=True))
        for path in (f"/v1/aggregates?table={table}&to={last_time_ms}{query}" for query in ("", "&newest_ids=false"))
    )
    assert {element_id for _, element_id, *_ in stored_rows - default_rows} <= {ADDED_BUS_ID}


@pytest.mark.parametrize("path", FIXTURE_PATHS, ids=lambda path: str(path.relative_to(FIXTURE_DIRECTORY)))
def test_stored_responses_are_unchanged(path, gridse_binary, run_gridse, tmp_path):
    with tarfile.open(path) as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        check_responses(cluster, tmp_path)
        if (aggregates_file := tmp_path / "aggregates.json").exists():
            for table, last_time_ms, _ in json.loads(aggregates_file.read_text()):
                check_default_aggregates(cluster, table, last_time_ms)
    run_gridse("backup", "verify", tmp_path / "backup")


def test_only_new_estimates_withhold_an_undetermined_link_flow(gridse_binary, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "links/0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    expected = json.loads((tmp_path / "responses.json").read_text())
    with run_cluster(gridse_binary, tmp_path) as cluster:
        check_responses(cluster, tmp_path)
        stored, new = (
            cluster.exchange_json("GET", path)["branches"] for path in (expected[0][1], publish_readings(cluster))
        )
        assert [table["p_from"][table["id"].index(6)] is None for table in (stored, new)] == [False, True]


def test_model_of_the_second_release_is_compiled_again(gridse_binary, tmp_path):
    """Its stored plans lack the ranges of the taps."""
    with tarfile.open(FIXTURE_DIRECTORY / "0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        upgraded, previous, *_ = models = cluster.exchange_json("GET", "/v1/models")["models"]
        assert (upgraded["author"], upgraded["model_sha256"]) == ("gridse", previous["model_sha256"])
        cluster.stop_process()
        cluster.start_process()
        cluster.wait_until_ready()
        assert cluster.exchange_json("GET", "/v1/models")["models"] == models


def test_per_phase_model_of_the_fourth_release_is_compiled_again(gridse_binary, tmp_path):
    """Its stored plans mark no backfed conductor."""
    with tarfile.open(FIXTURE_DIRECTORY / "phases/0.4.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        models = cluster.exchange_json("GET", "/v1/models")["models"]
    assert len(models) > 1
    assert (models[0]["author"], models[0]["model_sha256"]) == ("gridse", models[1]["model_sha256"])


def test_upgrade_does_not_excuse_a_row_of_an_unknown_element(gridse_binary, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "links/0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    (tmp_path / "points.csv").write_text("address,sensor,unit\nmeters/bay#s,99999,from_status\n")
    with reserve_ports() as port, run_cluster(gridse_binary, tmp_path) as cluster:
        telemetry_file = write_broker_config(tmp_path, port)
        config = tmp_path / "cluster.toml"
        config.write_text(f'telemetry = "{telemetry_file.name}"\n' + config.read_text())
        cluster.kill_node("gateway-0")

        log_file = tmp_path / "logs/gateway-0.log"
        wait_until(lambda: "no element with the ID or name" in log_file.read_text(), "the gateway refuses the row")


def list_published_ids(cluster):
    """Return the published snapshot IDs, and the period in milliseconds."""
    log = cluster.exchange_json("GET", "/v1/snapshots")
    last_id = cluster.read_estimate("latest").json()["snapshot_id"]
    snapshot_ids = range(log["first_snapshot_id"], last_id + 1, log["period_ms"])
    return [i for i in snapshot_ids if "buses" in cluster.exchange_json("GET", f"/v1/estimates/{i}")], log["period_ms"]


def read_first_retained_id(cluster):
    return cluster.exchange_json("GET", "/v1/snapshots")["first_retained_snapshot_id"]


def restart_with_retention(cluster, retention_s):
    cluster.stop_process()
    config = cluster.directory / "cluster.toml"
    config.write_text(f'retention = "{retention_s}s"\n' + config.read_text())
    cluster.start_process()
    cluster.wait_until_ready()
    confirm_cluster_time(cluster)


def confirm_cluster_time(cluster):
    """A long outage is skipped only after a recent frame. This one is past its cutoff, so nothing is published."""
    stream = next(iter(json.loads((cluster.directory / "input.json").read_text())["gridse"]["streams"]))
    frame = {"version": "1.0", "type": "update", "is_batch": False, "attributes": {}, "data": {}}
    start_time_ms = int(time.time()) * 1000

    def send_frame_until_skipped():
        cluster.exchange_json("POST", f"/v1/snapshots/{start_time_ms - 20_000}/streams/{stream}", json=frame)
        return cluster.exchange_json("GET", "/v1/snapshots")["last_snapshot_id"] > start_time_ms - 20_000

    wait_until(send_frame_until_skipped, "the outage is skipped")


def test_outage_before_the_upgrade_does_not_count_toward_the_retention(gridse_binary, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        published_ids, period_ms = list_published_ids(cluster)
        retention_s = math.ceil(len(published_ids) * period_ms / 1000)
        restart_with_retention(cluster, retention_s)
        start_time_ms = time.time() * 1000
        wait_until(
            lambda: cluster.exchange_json("GET", "/v1/snapshots")["last_snapshot_id"] > start_time_ms,
            "a skip has applied the retention",
        )
        if read_first_retained_id(cluster) > published_ids[0]:
            pytest.fail(f"a retention of {retention_s} s has expired some of {len(published_ids)} estimates")


def test_only_the_estimates_beyond_the_retention_expire_after_the_upgrade(gridse_binary, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        published_ids, period_ms = list_published_ids(cluster)
        restart_with_retention(cluster, retention_s=1)
        wait_until(lambda: read_first_retained_id(cluster) > published_ids[0], "the oldest estimate has expired")
        assert read_first_retained_id(cluster) == published_ids[-1 - 1000 // period_ms]


@pytest.mark.parametrize("release", ["0.2.0", "0.4.0"])
def test_audit_of_an_estimate_of_an_earlier_release_names_that_release(gridse_binary, tmp_path, release):
    with tarfile.open(FIXTURE_DIRECTORY / f"{release}.tar.xz") as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        stored_id = cluster.read_estimate("latest").json()["snapshot_id"]
        for view in ("audit", "weights"):
            response = cluster.send_request("GET", f"/v1/estimates/{stored_id}/{view}")
            assert (response.status_code, f"release {release}" in response.text) == (409, True)


def test_model_of_the_first_release_is_compiled_again(gridse_binary, run_gridse, tmp_path):
    """Loads without a reading get their prior from p_specified, which the stored plans lack."""
    with tarfile.open(FIXTURE_DIRECTORY / "0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        access = ("--cluster", cluster.cluster_file)
        upgraded, original = cluster.send_request("GET", "/v1/models").json()["models"]
        assert (upgraded["author"], upgraded["model_sha256"]) == ("gridse", original["model_sha256"])
        stored_id = cluster.read_estimate("latest").json()["snapshot_id"]
        assert "release 0.1.0" in run_gridse("audit", *access, stored_id, check=False).stderr

        run_gridse("replay", *access, *PRESET, "--snapshots=1", "--deadline-ms=7000", "--sensor-dropout=0.3")
        assert cluster.read_estimate("latest").json()["topology_version"] >= upgraded["topology_version"]
        run_gridse("export", *access, "--snapshot=latest", "--output", tmp_path / "case")
    check_case(run_gridse, tmp_path / "case")


def test_topology_log_of_format_1_continues_and_recognizes_its_requests(gridse_binary, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "0.1.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    with run_cluster(gridse_binary, tmp_path) as cluster:
        changes = cluster.send_request("GET", "/v1/topology/changes").json()["changes"]
        (archived,) = (change for change in changes if change["request_id"] == "fixture-0")
        repeated, new = (
            cluster.send_request(
                "POST", "/v1/topology/changes", json={"request_id": request_id, "update": archived["update"]}
            ).json()
            for request_id in ("fixture-0", "new")
        )
        assert repeated == archived
        assert new["topology_version"] > changes[-1]["topology_version"] > CHANGE_COUNT
        old_zones, new_zones = (
            cluster.send_request("GET", f"/v1/topology/{change['topology_version']}").json()["zones"]
            for change in (archived, new)
        )
        assert new_zones == old_zones
