"""Estimates expire only as the operator has configured."""

import json

import pytest

from .harness import wait_until


def read_events(cluster, query):
    with cluster.send_request("GET", f"/v1/events?{query}", stream=True) as response:
        for line in response.iter_lines():
            if line.startswith(b"data: "):
                yield json.loads(line.removeprefix(b"data: "))


def test_old_estimates_expire_and_a_longer_retention_does_not_restore_them(start_cluster):
    cluster = start_cluster("--retention", "2s")
    cluster.publish_snapshots(3)
    latest = cluster.read_estimate("latest").json()
    retained_ids = [latest["snapshot_id"] - 2000, latest["snapshot_id"]]
    expired_id = retained_ids[0] - 2000
    assert cluster.send_request("GET", f"/v1/estimates/{expired_id}").status_code == 410
    history = cluster.send_request("GET", f"/v1/buses/{latest['buses']['id'][0]}/history?to={retained_ids[1]}").json()
    assert history["history"]["snapshot_id"] == retained_ids
    events = read_events(cluster, f"after={expired_id - 1}&values=true")
    assert [next(events)["status"] for _ in range(3)] == ["expired", "published", "published"]

    cluster.stop_process()
    cluster = start_cluster("--retention", "forever")
    cluster.publish_snapshots(1)
    assert cluster.send_request("GET", f"/v1/estimates/{expired_id}").status_code == 410
    assert cluster.read_estimate(retained_ids[0]).json()["status"] == "published"


@pytest.mark.parametrize("retention", ["30", "0d", "-1h", "1.5h", "2w", "99999999999d"])
def test_invalid_retention_creates_no_cluster(run_gridse, network_file, tmp_path, retention):
    process = run_gridse(
        "up", "--network", network_file, "--data-dir", tmp_path, f"--retention={retention}", check=False
    )
    assert f'retention is "{retention}"' in process.stderr
    assert not list(tmp_path.iterdir())


def test_repeated_option_does_not_shorten_an_edited_retention(start_cluster):
    cluster = start_cluster("--workers", 2, "--retention", "1h")
    cluster.stop_process()
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("retention = '1h'", "retention = '365d'"))
    for option, expected in (("1h", "365d"), ("2h", "2h")):
        start_cluster("--retention", option).stop_process()
        assert f"retention = '{expected}'" in path.read_text()


def test_repeated_options_do_not_undo_edited_aggregate_settings(start_cluster):
    options = ("--workers", 2, "--aggregate-interval", "1h", "--aggregate-retention", "30d")
    cluster = start_cluster(*options)
    cluster.stop_process()
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("'1h'", "'5m'").replace("'30d'", "'forever'"))
    cluster = start_cluster(*options)

    def read_settings():
        settings = cluster.exchange_json("GET", "/v1/status").get("aggregates", {})
        return settings.get("interval"), settings.get("retention")

    assert "'5m'" in path.read_text()
    wait_until(lambda: read_settings() == ("5m", "forever"), "the cluster has the edited values")


def test_first_start_after_an_upgrade_does_not_shorten_the_retention(start_cluster):
    cluster = start_cluster("--workers", 2, "--retention", "365d")
    cluster.stop_process()
    (cluster.directory / "retention_option").unlink()  # Release 0.2.0 did not record the option.
    for _ in range(2):
        start_cluster("--retention", "1h").stop_process()
        assert "retention = '365d'" in (cluster.directory / "cluster.toml").read_text()


def test_start_without_the_option_after_an_upgrade_protects_the_retention(start_cluster):
    cluster = start_cluster("--workers", 2, "--retention", "1h")
    cluster.stop_process()
    (cluster.directory / "retention_option").unlink()  # Release 0.2.0 did not record the option.
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("retention = '1h'", "retention = '365d'"))
    start_cluster().stop_process()
    start_cluster("--retention", "1h").stop_process()
    if "retention = '365d'" not in path.read_text():
        pytest.fail("the repeated --retention 1h has replaced the edited retention 365d")
