"""The alarm log through the Python client and gridse-report, on real processes that crash, and after a restore."""

import json

import gridse
import pandas as pd

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import write_dataset
from gridse_check.simulation import PowerFlow

from .harness import TIMEOUT_S, wait_until
from .test_aggregates import MARKUP_NAME, run_report

FEEDER_COUNT = 150
OPTIONS = ("--period-ms", 500, "--workers", 2, "--aggregate-interval", "2s")


class FlappingNetwork(NetworkBuilder):
    """Separate feeders, each of one metered line. All have an undervoltage together."""

    def __init__(self, feeder_count):
        super().__init__()
        for _ in range(feeder_count):
            head, end = self.add_node(), self.add_node()
            self.add_source(head)
            self.add_line(head, end)
            self.add_power_sensor(self.add_load(end))
            self.add_voltage_sensor(head)
            self.add_voltage_sensor(end)
        self.frame = PowerFlow(self.dataset).simulate_readings()

    def write_file(self, path):
        write_dataset(path, self.dataset)
        names = {node["id"]: MARKUP_NAME for node in self.dataset["node"]}
        path.write_text(json.dumps(json.loads(path.read_text()) | {"gridse": {"names": names}}))
        return path

    def publish_until(self, cluster, client, *, is_low):
        """Publish until every feeder has an active alarm, or none has."""
        factor = 0.9 if is_low else 1
        voltages = [row | {"u_measured": factor * row["u_measured"]} for row in self.frame["sym_voltage_sensor"]]
        data = self.frame | {"sym_voltage_sensor": voltages}
        document = {"version": "1.0", "type": "update", "is_batch": False, "attributes": {}, "data": data}

        def publish_and_count():
            path = f"/v1/snapshots/{client.wait_for_next_snapshot()}/streams/default"
            cluster.send_until_available("POST", path, json=document)
            active_count = sum(alarm.state == "active" for alarm in client.get_alarms().alarms)
            return active_count == (len(self.dataset["source"]) if is_low else 0)

        wait_until(publish_and_count, "all alarms are raised" if is_low else "all alarms have cleared")


def test_log_survives_crashes_and_a_restore(start_cluster, run_gridse, tmp_path):
    network = FlappingNetwork(FEEDER_COUNT)
    cluster = start_cluster(*OPTIONS, network=network.write_file(tmp_path / "network.json"))
    expected = {}
    with gridse.Client.from_cluster_file(cluster.cluster_file, timeout_s=TIMEOUT_S) as client:
        client.set_alarm_settings({"delay_ms": 0})
        for name in (None, "gateway-0", "store-0", "gateway-1", None):
            network.publish_until(cluster, client, is_low=True)
            client.acknowledge_alarm(client.get_alarms().alarms[0].id)
            expected |= {alarm.id: alarm for alarm in client.get_alarms().alarms}
            network.publish_until(cluster, client, is_low=False)
            if name:
                cluster.kill_node(name)
                cluster.wait_until_ready()
        logged = client.get_alarm_log()
        assert sorted(alarm.id for alarm in logged) == sorted(expected) == list(range(1, 5 * FEEDER_COUNT + 1))
        for alarm in logged:
            earlier = expected[alarm.id]
            assert alarm.state == "cleared"
            assert (alarm.feeder_id, alarm.raised_snapshot_id) == (earlier.feeder_id, earlier.raised_snapshot_id)
            assert alarm.acknowledged_by == earlier.acknowledged_by
            assert 0.89 < alarm.peak_value <= earlier.peak_value < alarm.limit
        first = logged[-1]
        assert client.get_alarm_log(first.cleared_snapshot_id, first.cleared_snapshot_id, feeder=first.feeder_id) == [
            first
        ]
        last_id = max(alarm.cleared_snapshot_id for alarm in logged)
        wait_until(lambda: client.get_aggregates(0, 0).attrs["complete_time_ms"] > last_id, "all are aggregated")

    result = run_report(cluster, tmp_path / "report.html")
    assert result.returncode == 0, result.stderr
    page = (tmp_path / "report.html").read_text()
    assert f"{len(logged)} alarms were active" in page
    assert f"<td>Undervoltage<td>{len(logged)}<td>{FEEDER_COUNT}" in page
    assert "<script>" not in page
    assert run_report(cluster, tmp_path / "alarms.parquet", "--table", "alarms").returncode == 0
    exported = pd.read_parquet(tmp_path / "alarms.parquet")
    assert list(exported.id) == [alarm.id for alarm in logged]
    assert set(exported.name) == {MARKUP_NAME}

    run_gridse("backup", "create", tmp_path / "backup", "--cluster", cluster.cluster_file)
    run_gridse("backup", "verify", tmp_path / "backup")
    cluster.stop_process()
    restored = start_cluster(*OPTIONS, "--await-restore", network=tmp_path / "backup/network.json", name="restored")
    run_gridse("backup", "restore", tmp_path / "backup", "--cluster", restored.cluster_file)
    with gridse.Client.from_cluster_file(restored.cluster_file, timeout_s=TIMEOUT_S) as client:
        assert client.get_alarm_log() == logged
