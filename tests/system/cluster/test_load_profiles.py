"""Meter data becomes the priors of a feeder that has sensors only at its substation."""

import datetime
import io
import json
import re
import signal

import gridse
import numpy as np
import pandas as pd
import pytest

from gridse_check.reference.dataset import write_dataset
from gridse_check.simulation import PowerFlow
from small_networks import Feeder

from .harness import TIMEOUT_S

# The model's loads are equal, but the power is drawn near the substation.
LOAD_FACTORS = (2.5, 2.0, 1.5, 0.5, 0.2, 0.2, 0.1, 0.0)


def format_week(powers_kw):
    """Return the last seven days at these constant powers, by load."""
    now = datetime.datetime.now(datetime.UTC).replace(minute=0, second=0, microsecond=0)
    starts = [now - datetime.timedelta(hours=hours) for hours in range(1, 169)]
    rows = [f"{load},{start.isoformat()},{power}" for load, power in powers_kw.items() for start in starts]
    return "\n".join(["load,start,kwh", *rows])


@pytest.mark.parametrize("options", [(), ("--three-phase",)])
def test_upload_lowers_the_error_and_each_estimate_can_be_reproduced(start_cluster, run_gridse, tmp_path, options):
    feeder = Feeder(node_count=len(LOAD_FACTORS) + 1)
    feeder.add_voltage_sensor(feeder.nodes[0], sigma_pu=1e-4)
    feeder.add_power_sensor(feeder.lines[0])
    for line in feeder.lines:
        feeder.elements[line].update(r1=1, x1=0.6, r0=3, x0=2, c0=3e-7, tan0=0)
    network, updates, meters = (tmp_path / name for name in ("network.json", "updates.json", "meters.csv"))
    write_dataset(network, feeder.dataset)
    for load, factor in zip(feeder.loads.values(), LOAD_FACTORS, strict=True):
        feeder.elements[load].update(p_specified=3e5 * factor, q_specified=1e5 * factor)
    flow = PowerFlow(feeder.dataset)
    write_dataset(updates, [flow.simulate_readings()], "update")
    meters.write_text(format_week({load: feeder.elements[load]["p_specified"] / 1e3 for load in feeder.loads.values()}))
    cluster = start_cluster("--period-ms", 500, "--workers", 2, *options, network=network)

    def publish_estimate():
        """Return its snapshot ID and its largest error."""
        arguments = ("--cluster", cluster.cluster_file, network, "--updates", updates, "--deadline-ms", 5000)
        snapshot_id = re.search(r"snapshot (\d+)", run_gridse("replay", *arguments, check=False).stdout)[1]
        voltages = np.array(cluster.read_estimate(snapshot_id).json()["buses"]["u_pu"])
        return snapshot_id, np.abs(voltages - np.abs(flow.node_voltages)).max()

    def run_profiles(*arguments, check=True):
        return run_gridse("profiles", *arguments, "--cluster", cluster.cluster_file, check=check)

    def read_profiles():
        return cluster.exchange_json("GET", "/v1/load-profiles")

    _, first_error = publish_estimate()
    upload = ("upload", meters, "--time-zone", "Europe/Oslo", "--interval-minutes", 60)
    assert "8 loads and generators would have a profile" in run_profiles(*upload, "--dry-run").stdout
    (tmp_path / "bad.csv").write_text(meters.read_text() + "\n999,2026-01-01 00:00,1")
    assert "row 1346: load: " in run_profiles("upload", tmp_path / "bad.csv", *upload[2:], check=False).stderr
    assert read_profiles() == {"time_zone": None, "load_count": 0}

    run_profiles(*upload)
    assert read_profiles() == {"time_zone": "Europe/Oslo", "load_count": 8}
    snapshot_id, error = publish_estimate()
    assert error < first_error / 10
    assert cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}/audit")["confirmed"]
    run_gridse("export", "--cluster", cluster.cluster_file, "--snapshot", snapshot_id, "--output", tmp_path / "case")
    files = {name: tmp_path / "case" / f"{name}.json" for name in ("input", "updates", "calibration", "output")}
    run_gridse("estimate", files["input"], *(f"--{name}={files[name]}" for name in list(files)[1:]))
    (scenario,) = json.loads(files["output"].read_text())["data"]
    published = cluster.read_estimate(snapshot_id).json()["buses"]["u_pu"]
    assert [np.mean(node["u_pu"]) for node in scenario["node"]] == pytest.approx(published, abs=1e-8)

    # A repeated request is recorded once, and its ID is refused for another file.
    path = "/v1/load-profiles?request_id=week&interval_minutes=60"
    versions = {cluster.exchange_json("POST", path, data=meters.read_bytes())["topology_version"] for _ in range(2)}
    assert len(versions) == 1
    assert cluster.send_request("POST", path, data=format_week({feeder.loads[2]: 1})).status_code == 409

    run_profiles("remove")
    assert publish_estimate()[1] > first_error / 2


def test_python_client_uploads_tables_and_files(start_cluster, tmp_path):
    feeder = Feeder(node_count=4)
    feeder.add_voltage_sensor(feeder.nodes[0])
    write_dataset(tmp_path / "network.json", feeder.dataset)
    first_load, *other_loads = feeder.loads.values()
    (tmp_path / "meters.csv").write_text(format_week({first_load: 40}))
    table = pd.read_csv(io.StringIO(format_week(dict.fromkeys(other_loads, 70))), parse_dates=["start"])
    cluster = start_cluster("--workers", 2, network=tmp_path / "network.json")
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:

        def read_priors():
            return {row["id"]: row for row in client.get_calibration().get("loads", [])}

        trial = client.upload_load_profiles(table.assign(note=""), time_zone="UTC", interval_minutes=60, dry_run=True)
        assert trial == gridse.ProfileUpload(2 * 168, 2, "UTC", ["note"])
        with pytest.raises(gridse.RequestError, match="row 2: load: "):
            client.upload_load_profiles(table.assign(load=999), time_zone="UTC", interval_minutes=60)
        assert read_priors() == {}

        first = client.upload_load_profiles(tmp_path / "meters.csv", time_zone="America/New_York", interval_minutes=60)
        assert (first.row_count, first.load_count, first.time_zone) == (168, 1, "America/New_York")
        indexed = table.set_index(["load", "start"]).assign(minutes=60)
        second, repeated = (client.upload_load_profiles(indexed, request_id="week") for _ in range(2))
        assert second == repeated
        assert second.topology_version > first.topology_version
        powers = {load: row["p"] for load, row in read_priors().items()}
        assert powers == pytest.approx({first_load: 40e3} | dict.fromkeys(other_loads, 70e3), rel=0.01)

        assert client.remove_load_profiles().topology_version > second.topology_version
        assert read_priors() == {}


def test_upload_passes_over_a_paused_gateway(start_cluster, run_gridse, tmp_path):
    feeder = Feeder(node_count=3)
    feeder.add_voltage_sensor(feeder.nodes[0])
    write_dataset(tmp_path / "network.json", feeder.dataset)
    (tmp_path / "meters.csv").write_text(format_week({feeder.loads[2]: 40}))
    cluster = start_cluster("--workers", 2, network=tmp_path / "network.json")
    cluster.signal_node("gateway-0", signal.SIGSTOP)
    try:
        options = ("--cluster", cluster.cluster_file, "--time-zone", "UTC", "--interval-minutes", 60)
        assert "Read 168 rows" in run_gridse("profiles", "upload", tmp_path / "meters.csv", *options).stdout
    finally:
        cluster.signal_node("gateway-0", signal.SIGCONT)
