"""`gridse watch` and `gridse export`."""

import io
import itertools
import json
import signal

import gridse
import numpy as np
import pandas as pd
from power_grid_model import CalculationType
from power_grid_model.utils import json_deserialize_from_file
from power_grid_model.validation import assert_valid_input_data

from .harness import TIMEOUT_S, wait_until

PERIOD_MS = 1000


def check_csv(run_command, outcomes, tmp_path):
    time_range = ("--from", 0, "--to", outcomes[-1].snapshot_id)
    result = run_command("export", *time_range, "--output", tmp_path / "buses.csv")
    assert f"{len(outcomes)} of {len(outcomes)} snapshots" in result.stderr
    groups = pd.read_csv(tmp_path / "buses.csv", float_precision="round_trip").groupby("snapshot_id", sort=False)
    for (snapshot_id, rows), outcome in zip(groups, outcomes, strict=True):
        assert snapshot_id == outcome.snapshot_id
        if isinstance(outcome, gridse.Skip):
            assert list(rows.status) == ["skipped"]
        else:
            np.testing.assert_array_equal(rows.u_pu, outcome.buses.u_pu)
            feeder_id = outcome.zones.feeder_id.iloc[0]
    result = run_command("export", *time_range, "--table", "zones", "--feeder", feeder_id, "--output", "-")
    assert set(pd.read_csv(io.StringIO(result.stdout)).feeder_id.dropna()) == {feeder_id}


def check_case(run_gridse, case_directory):
    """The case must be valid for PGM, and its inputs must reproduce its outputs."""
    input_file = case_directory / "input.json"
    assert_valid_input_data(json_deserialize_from_file(input_file), CalculationType.state_estimation)
    output_file = case_directory / "recomputed.json"
    run_gridse("estimate", input_file, "--updates", case_directory / "updates.json", "--output", output_file)
    recomputed = pd.DataFrame(json.loads(output_file.read_text())["data"][0]["node"])
    published = json_deserialize_from_file(case_directory / "sym_output.json")["node"]
    np.testing.assert_allclose(recomputed.set_index("id").u_pu[published["id"]], published["u_pu"], rtol=0, atol=1e-5)


def test_commands_work_while_a_gateway_is_paused(start_cluster, run_gridse, tmp_path):
    cluster = start_cluster("--period-ms", PERIOD_MS)
    client = gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S)

    def run_command(name, *arguments, **options):
        return run_gridse(name, "--cluster", cluster.cluster_file, *arguments, **options)

    client.set_alarm_settings({"delay_ms": 0, "loading_limit": 0.1})
    with cluster.start_replay("--switch-every", 2):
        wait_until(lambda: client.get_alarms().alarms, "an alarm is raised")
        wait_until(lambda: client.get_latest_estimate().topology_version > 1, "a switch has changed")
    last_id = next(outcome.snapshot_id for outcome in client.subscribe() if isinstance(outcome, gridse.Skip))
    outcomes = list(itertools.takewhile(lambda outcome: outcome.snapshot_id <= last_id, client.subscribe(after=0)))
    cluster.signal_node("gateway-0", signal.SIGSTOP)

    lines = run_command("watch", "--after", 0, "--snapshots", len(outcomes)).stdout.splitlines()
    for line, outcome in zip(lines, outcomes, strict=True):
        assert f" {outcome.snapshot_id} " in line
        assert (outcome.reason if isinstance(outcome, gridse.Skip) else f"{outcome.buses.u_pu.max():.4f} pu") in line
    assert "active: overload on feeder" in run_command("watch", "--snapshots", 2).stdout

    check_csv(run_command, outcomes, tmp_path)
    run_command("export", "--snapshot", "latest", "--output", tmp_path / "case")
    check_case(run_gridse, tmp_path / "case")

    for arguments, message in [
        (("--snapshot", last_id), "was skipped"),
        (("--from", "2020-01-01T00:00:00Z", "--to", "2020-01-02T00:00:00Z"), "no snapshot between"),
        (("--from", "yesterday"), 'got "yesterday"'),
        (("--from", 0, "--bus", 0), "bus 0 does not exist"),
    ]:
        result = run_command("export", *arguments, "--output", tmp_path / "refused", check=False)
        assert result.returncode != 0
        assert message in result.stderr
        assert not (tmp_path / "refused").exists()


def test_exported_case_has_the_learned_tolerances_and_the_origins(start_cluster, run_gridse, tmp_path):
    cluster = start_cluster("--period-ms", PERIOD_MS)
    with cluster.start_replay("--conditions=lines,bias,held,forecast"):
        cluster.wait_for_first_estimate()
        wait_until(lambda: cluster.read_estimate("latest").json()["topology_version"] > 1, "tolerances are learned")
    run_gridse("export", "--cluster", cluster.cluster_file, "--snapshot=latest", "--output", tmp_path / "case")
    assert json.loads((tmp_path / "case/updates.json").read_text())["gridse"].keys() == {"held", "pseudo"}
    check_case(run_gridse, tmp_path / "case")


def test_expired_estimates_are_reported(start_cluster, run_gridse):
    cluster = start_cluster("--period-ms", PERIOD_MS, "--retention", "3s")
    client = gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S)
    with cluster.start_replay():
        snapshot_id = next(
            outcome.snapshot_id for outcome in client.subscribe() if isinstance(outcome, gridse.Estimate)
        )
        wait_until(
            lambda: next(client.subscribe(after=0)).snapshot_id > snapshot_id + PERIOD_MS, "the estimate expires"
        )
        assert isinstance(next(client.subscribe(after=snapshot_id - 1)), gridse.Expired)
        options = ("--cluster", cluster.cluster_file)
        assert "EXPIRED" in run_gridse("watch", *options, "--after", snapshot_id - 1, "--snapshots", 1).stdout
        csv = run_gridse("export", *options, "--from", 0, "--output", "-").stdout
        assert pd.read_csv(io.StringIO(csv)).snapshot_id.min() > snapshot_id
