"""Feeds a cluster from senders that share no code with gridse: pypmu, and Paho through mosquitto."""

import contextlib
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from gridse_check.reference.dataset import write_dataset
from gridse_check.simulation import PowerFlow
from small_networks import Feeder

from .harness import wait_until

CONFIG = """format_version = 1
points = "points.csv"
[sources.pmu]
protocol = "c37.118"
address = "127.0.0.1:{pmu_port}"
stream_id = 7
[sources.broker]
protocol = "mqtt"
address = "127.0.0.1:{broker_port}"
"""


class Site(Feeder):
    """A PMU at the source, a slow meter with a load profile as its fallback, and a transformer with a tap changer."""

    def __init__(self, directory, broker_port):
        super().__init__(node_count=2)
        self.elements[self.source]["u_ref_angle"] = 0.7
        self.transformer = self.add_transformer(self.nodes[1], self.add_node(400), 4e5)
        self.phasor_sensor = self.add_voltage_sensor(self.nodes[0], has_angle=True)
        self.meter = self.add_power_sensor(self.loads[self.nodes[1]])
        self.pmu_port = broker_port + 1
        self.network_file = directory / "network.json"
        self.config_file = directory / "site.toml"
        write_dataset(self.network_file, self.dataset)
        self.config_file.write_text(CONFIG.format(pmu_port=self.pmu_port, broker_port=broker_port))
        (directory / "points.csv").write_text(
            "Address;Sensor;Unit;Ratio;Sign;Hold_s;Pseudo\n"
            f"pmu/8#VA;{self.phasor_sensor};V_LN\n"
            f"broker/site/meter#power.active;{self.meter};kW;0,5;-1;600;200\n"
            f"broker/site/meter#power.reactive;{self.meter};kvar;0,5;-1;600;50\n"
            f"broker/site/tap;{self.transformer};tap\n"
            f"broker/site/breaker;{self.transformer};to_status\n"
        )

    @contextlib.contextmanager
    def run_pmu(self):
        voltage = PowerFlow(self.dataset).node_voltages[0] * 20e3 / math.sqrt(3)
        arguments = [Path(__file__).with_name("independent_pmu.py"), self.pmu_port, abs(voltage), np.angle(voltage)]
        with subprocess.Popen([sys.executable, *map(str, arguments)], start_new_session=True) as process:
            try:
                yield
            finally:
                os.killpg(process.pid, signal.SIGKILL)


@pytest.fixture
def site(tmp_path, broker):
    return Site(tmp_path, broker.port)


def wait_for_estimate(cluster, description, condition):
    """Return the first estimate that has a voltage at the source and satisfies condition(buses, zone)."""

    def find_estimate():
        estimate = cluster.send_request("GET", "/v1/estimates/latest").json()
        is_estimated = "buses" in estimate and estimate["buses"]["status"][0] == "estimated"
        zone = is_estimated and max(estimate["zones"], key=lambda zone: zone["held_share"] + zone["pseudo_share"])
        return is_estimated and condition(estimate["buses"], zone) and estimate

    return wait_until(find_estimate, description)


def read_origins(cluster, estimate):
    readings = cluster.send_request("GET", f"/v1/estimates/{estimate['snapshot_id']}/inputs").json()["readings"]
    return dict(zip(readings["id"], readings["origin"], strict=True))


def read_source(cluster, name, gateway_index=0):
    sources = cluster.send_request("GET", "/v1/telemetry", gateway_index).json()["sources"]
    return next(source for source in sources if source["name"] == name)


def test_independent_senders_feed_a_labelled_estimate(start_cluster, run_gridse, site, broker):
    cluster = start_cluster("--telemetry", site.config_file, "--period-ms", 1000, network=site.network_file)
    with site.run_pmu():
        estimate = wait_for_estimate(cluster, "the load profile is used", lambda _, zone: zone["pseudo_share"] > 0)
        assert read_origins(cluster, estimate) == {site.phasor_sensor: "measured", site.meter: "pseudo"}

        reading = {"time_ms": round(time.time() * 1000) - 60_000, "power": {"active": -600, "reactive": -200}}
        broker.publish_json("site/meter", reading, retain=True)
        estimate = wait_for_estimate(cluster, "the meter's value is held", lambda _, zone: zone["held_share"] > 0)
        assert read_origins(cluster, estimate) == {site.phasor_sensor: "measured", site.meter: "held"}
        # Nothing is redundant, so the meter determines two of the four unknowns.
        assert [(zone["held_share"], zone["pseudo_share"]) for zone in estimate["zones"]] == [(pytest.approx(0.5), 0)]
        voltages = np.array(estimate["buses"]["u_pu"]) * np.exp(1j * np.array(estimate["buses"]["u_angle"]))
        np.testing.assert_allclose(voltages, PowerFlow(site.dataset).node_voltages, atol=1e-4)
        run_gridse("audit", "--cluster", cluster.cluster_file, estimate["snapshot_id"])

        broker.publish_json("site/tap", 2)
        expected_voltage = pytest.approx(abs(voltages[2]) / 1.05, abs=1e-3)
        wait_for_estimate(cluster, "the tap has moved", lambda buses, _: buses["u_pu"][2] == expected_voltage)

    broker.stop_process()
    wait_until(lambda: not read_source(cluster, "pmu")["connected"], "the gateway reports the lost PMU")
    broker.start_process()
    broker.publish_json("site/breaker", False, retain=True)
    with site.run_pmu():
        wait_for_estimate(cluster, "the breaker is open", lambda buses, _: buses["status"][2] == "deenergized")


def test_broker_connection_uses_mutual_tls_and_copied_files(start_cluster, run_gridse, site, broker, tmp_path):
    for name in ("trusted", "untrusted"):
        options = ["--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--tls"]
        run_gridse(
            "init",
            "--retention=forever",
            *options,
            "--network",
            site.network_file,
            "--telemetry",
            site.config_file,
            "--output",
            tmp_path / name,
        )
    trusted, untrusted = (tmp_path / name / "machines/127.0.0.1" for name in ("trusted", "untrusted"))
    gateway_directories = [path.parent for path in trusted.parent.glob("*/telemetry")]
    assert len(gateway_directories) == 2
    for directory in gateway_directories:
        run_gridse(
            "points",
            "check",
            site.network_file,
            "--telemetry",
            directory / "telemetry/telemetry.toml",
            "--snapshots",
            0,
        )

    def restart_broker(directory):
        broker.stop_process()
        files = [f"cafile {trusted}/ca.crt", f"certfile {directory}/machine.crt", f"keyfile {directory}/machine.key"]
        broker.start_process(*files, "require_certificate true")

    restart_broker(untrusted)
    client_directory = shutil.copytree(trusted, tmp_path / "client")
    with site.config_file.open("a") as file:
        file.write('authority = "client/ca.crt"\ncertificate = "client/machine.crt"\n')
        file.write('private_key = "client/machine.key"\n')
    cluster = start_cluster("--telemetry", site.config_file, network=site.network_file)
    wait_until(lambda: "certificate" in (read_source(cluster, "broker")["last_error"] or ""), "the broker is refused")
    assert not read_source(cluster, "broker")["connected"]

    site.config_file.unlink()
    shutil.rmtree(client_directory)
    cluster.kill_node("gateway-1")
    restart_broker(trusted)
    cluster.wait_until_ready()
    wait_until(
        lambda: all(read_source(cluster, "broker", index)["connected"] for index in (0, 1)), "both are connected"
    )


@pytest.mark.parametrize(
    ("old_text", "new_text", "message"),
    [
        ("format_version = 1", "format_version = 2", "format_version is 2"),
        ("stream_id = 7", "stream_id = 7\nrate = 5", 'pmu: unknown key "rate"'),
        ('"mqtt"', '"mqtt"\nclient_id = "gridse"', "must contain {gateway}"),
        ('"mqtt"', '"mqtt"\nstatus_encoding = "dpi"', 'status_encoding is "dpi", expected single_point'),
        ('"mqtt"', '"modbus"', 'protocol is "modbus"'),
        ("sources.pmu", "sources.pdc", 'row 2: address: the configuration has no source "pmu"'),
        ("points =", "wait_ms = 948\npoints =", "inputs cutoff is 950 ms"),
        ("points =", 'gateways = ["worker-0"]\npoints =', 'no gateway "worker-0"'),
    ],
)
def test_up_refuses_an_invalid_configuration(run_gridse, site, tmp_path, base_port, old_text, new_text, message):
    site.config_file.write_text(site.config_file.read_text().replace(old_text, new_text))
    files = ["--network", site.network_file, "--telemetry", site.config_file]
    process = run_gridse("up", *files, "--data-dir", tmp_path / "data", "--base-port", base_port, check=False)
    assert process.returncode == 2
    assert message in process.stderr
    assert not (tmp_path / "data/cluster.toml").exists()
