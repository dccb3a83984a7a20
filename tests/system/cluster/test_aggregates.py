"""Aggregates through the Python client and gridse-report, on real processes that crash, and after a restore."""

import json
import subprocess
import sys

import gridse
import numpy as np
import pandas as pd
import pytest
from gridse.reporting.compliance import WEEK_MS, compute_compliance
from gridse.reporting.voltage_limits import PRESET_DIRECTORY, load_limits

from .harness import TIMEOUT_S, wait_until

PERIOD_MS = 500
INTERVAL_MS = 2000
MARKUP_NAME = "<script>=1+1</script>"


def run_report(cluster, output_file, *options):
    command = [sys.executable, "-m", "gridse.reporting", "--cluster", cluster.cluster_file, "--output", output_file]
    return subprocess.run([*command, *map(str, options)], capture_output=True, text=True, check=False)


def compute_aggregates(client, first_ms, end_ms):
    outcomes = [client.get_outcome(snapshot_id) for snapshot_id in range(first_ms, end_ms, PERIOD_MS)]
    samples = pd.concat(
        outcome.buses.assign(start_time_ms=outcome.snapshot_id // INTERVAL_MS * INTERVAL_MS)
        for outcome in outcomes
        if isinstance(outcome, gridse.Estimate)
    )
    return samples.dropna(subset="u_pu").groupby(["id", "start_time_ms"]).u_pu.agg(["size", "mean", "min", "max"])


def test_aggregates_survive_crashes_and_a_restore(start_cluster, run_gridse, network_file, tmp_path):
    document = json.loads(network_file.read_text())
    document["gridse"]["names"] = dict.fromkeys(document["gridse"]["names"], MARKUP_NAME)
    named_file = tmp_path / "named.json"
    named_file.write_text(json.dumps(document))
    options = ("--period-ms", PERIOD_MS, "--aggregate-interval", "2s")
    cluster = start_cluster(*options, network=named_file)
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        with cluster.start_replay("--switch-every", 2):
            cluster.wait_for_first_estimate()
            for name in ("gateway-0", "gateway-1", "store-0"):
                cluster.kill_node(name)
                cluster.wait_until_ready()
                cluster.wait_for_next_estimate()
        last_id = client.get_latest_estimate().snapshot_id
        wait_until(
            lambda: client.get_aggregates().attrs["complete_time_ms"] > last_id + 2 * INTERVAL_MS, "all are saved"
        )
        rows = client.get_aggregates()
        first_id = cluster.exchange_json("GET", "/v1/snapshots")["first_snapshot_id"]
        expected = compute_aggregates(client, first_id, rows.attrs["complete_time_ms"])
    assert list(zip(rows.bus_id, rows.start_time_ms, strict=True)) == list(expected.index)
    columns = ["sample_count", "u_mean_pu", "u_min_pu", "u_max_pu"]
    np.testing.assert_allclose(rows[columns], expected, rtol=0, atol=1e-7)

    assert run_report(cluster, tmp_path / "rows.parquet").returncode == 0
    exported = pd.read_parquet(tmp_path / "rows.parquet").sort_values(["bus_id", "start_time"], ignore_index=True)
    pd.testing.assert_frame_equal(exported[["bus_id", *columns]], rows[["bus_id", *columns]])
    assert set(exported.name) == {MARKUP_NAME}
    assert exported.feeder_id.notna().all()
    assert run_report(cluster, tmp_path / "loadings.parquet", "--table", "loadings").returncode == 0
    assert pd.read_parquet(tmp_path / "loadings.parquet").loading_max.max() > 0.01

    result = run_report(cluster, tmp_path / "report.html", "--limits", "ANSI-C84.1")
    assert result.returncode == 0, result.stderr
    page = (tmp_path / "report.html").read_text()
    assert f"of {rows.bus_id.nunique()} buses violate" in page
    assert "<script>" not in page
    assert page.count("data:image/png") == 6
    result = run_report(cluster, tmp_path / "report.html", "--from", "2001-01-01", "--to", "2001-01-08")
    assert "no aggregate from 2001-01-01" in result.stderr
    assert (tmp_path / "report.html").read_text() == page

    run_gridse("backup", "create", tmp_path / "backup", "--cluster", cluster.cluster_file)
    run_gridse("backup", "verify", tmp_path / "backup")
    cluster.stop_process()
    restored = start_cluster(*options, "--await-restore", network=tmp_path / "backup/network.json", name="restored")
    run_gridse("backup", "restore", tmp_path / "backup", "--cluster", restored.cluster_file)
    with gridse.Client.from_cluster_file(restored.cluster_file, timeout_s=TIMEOUT_S) as client:
        pd.testing.assert_frame_equal(client.get_aggregates(), rows)


def make_rows(bus_id, means, minimum=0.5, duration_ms=1):
    columns = {"bus_id": bus_id, "u_mean_pu": means, "u_min_pu": minimum}
    return pd.DataFrame(columns | {"suspect_count": 0, "duration_ms": duration_ms})


def test_compliance_weighs_each_interval_by_its_length():
    parts = [make_rows(1, [0.89] * 6), make_rows(1, [1.0] * 20, duration_ms=6)]

    result = compute_compliance(parts, pd.DataFrame({"u_rated": [400]}, index=[1]), load_limits("en-50160"))

    assert result[["outside_0", "evaluated_ms", "is_violated"]].to_numpy().tolist() == [[6, 126, False]]


def test_compliance_counts_the_intervals_outside_each_range(tmp_path):
    limits_file = tmp_path / "limits.toml"
    limits_file.write_text(
        (PRESET_DIRECTORY / "en-50160.toml").read_text()
        + '[[range]]\nname = "±10%"\nmin_u_rated = 1000\nlow_pu = 0.9\nhigh_pu = 1.1\nshare = 0.99\n'
    )
    buses = pd.DataFrame({"u_rated": [400, 400, 400, 400, 1e4]}, index=[1, 2, 3, 4, 5])
    parts = [
        make_rows(1, [0.89] * 5 + [1.0] * 95),
        make_rows(2, [0.89] * 3 + [1.0] * 47),
        make_rows(2, [0.89] * 3 + [1.0] * 47),
        make_rows(3, [0.84] + [1.0] * 99),
        make_rows(4, [0.3] * 50, minimum=0),
        make_rows(4, [1.0] * 50),
        make_rows(5, [0.8] * 2 + [1.0] * 98),
    ]

    result = compute_compliance(parts, buses, load_limits(str(limits_file))).set_index("bus_id")

    assert result.is_violated.to_dict() == {1: False, 2: True, 3: True, 4: False, 5: True}
    assert result.outside_0.to_dict() == {1: 5, 2: 6, 3: 1, 4: 0, 5: 2}
    assert result.outside_1.to_dict() == {1: 0, 2: 0, 3: 1, 4: 0, 5: 0}
    assert result.interrupted_ms[4] == 50
    assert result.index[0] == 2


def test_compliance_judges_each_week_and_no_bus_without_a_range(tmp_path):
    (tmp_path / "limits.toml").write_text(
        'title = ""\n[[range]]\nname = "a"\nmin_u_rated = 300\nlow_pu = 0.9\nhigh_pu = 1.1\nshare = 0.95'
    )
    buses = pd.DataFrame({"u_rated": [400, 400, 230]}, index=[1, 2, 3])
    weeks = {1: [[1.0] * 100, [0.89] * 6 + [1.0] * 94], 2: [[0.89] * 2, [1.0] * 100], 3: [[0.5]]}
    parts = [
        make_rows(bus_id, means).assign(start_time_ms=index * WEEK_MS)
        for bus_id, series in weeks.items()
        for index, means in enumerate(series)
    ]

    result = compute_compliance(parts, buses, load_limits(str(tmp_path / "limits.toml")), 2 * WEEK_MS - 1)

    assert result.set_index("bus_id").is_violated.to_dict() == {1: True, 2: False, 3: False}
    assert result.set_index("bus_id").has_limit.to_dict() == {1: True, 2: True, 3: False}


def test_ansi_range_a_is_narrower_above_600_volts():
    buses = pd.DataFrame({"u_rated": [480, 600, 12_470]}, index=[1, 2, 3])

    result = compute_compliance([make_rows([1, 2, 3], 0.96)], buses, load_limits("ansi-c84.1")).set_index("bus_id")

    assert result.is_violated.to_dict() == {1: False, 2: False, 3: True}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("title = 1", "the key 'range' is required"),
        ('title = ""\n[[range]]\nname = ""', "low_pu"),
        ('title = ""\n[[range]]\nname = "a"\nmin_u_rated = 0\nlow_pu = 90\nhigh_pu = 110\nshare = 1', "range 'a'"),
        (
            'title = ""\n[[range]]\nname = ""\nmin_u_rated = 0\nlow_pu = "0.9"\nhigh_pu = 1.1\nshare = 1',
            "low_pu: .*'0.9'",
        ),
        ("title", "line 1|end of document"),
    ],
)
def test_invalid_limits_are_refused(tmp_path, text, message):
    (tmp_path / "limits.toml").write_text(text)
    with pytest.raises(gridse.GridseError, match=message):
        load_limits(str(tmp_path / "limits.toml"))
