"""Fixtures for tests that need a running cluster."""

import contextlib
import json
import shutil

import pytest

from .broker import BROKER_PORT_OFFSET, Broker
from .harness import SMALL_PRESET, ClusterClient, Supervisor, reserve_ports, wait_until, write_with_tolerances
from .telemetry_site import TelemetrySite

HOSTS = ("127.0.0.2", "127.0.0.3", "127.0.0.4")


@pytest.fixture(scope="session")
def network_file(run_gridse, tmp_path_factory):
    """The network of SMALL_PRESET."""
    output_directory = tmp_path_factory.mktemp("network")
    run_gridse("generate", *SMALL_PRESET, "--snapshots", 0, "--output", output_directory)
    return output_directory / "input.json"


@pytest.fixture(scope="session")
def fixed_tolerances_file(run_gridse, network_file):
    """The same with its learned tolerances fixed, so that a repeated snapshot gives the same estimate."""
    output_file = network_file.with_name("output.json")
    run_gridse("estimate", network_file, "--output", output_file)
    (report,) = json.loads(output_file.read_text())["gridse"]["snapshots"]
    return write_with_tolerances(network_file, report["tolerances"], network_file.with_name("fixed.json"))


@pytest.fixture
def base_port():
    with reserve_ports() as port:
        yield port


@pytest.fixture
def start_supervisor(gridse_binary, base_port):
    """A function that starts a Supervisor. It is killed when the test ends, before `base_port` is released."""
    with contextlib.ExitStack() as stack:

        def start_process(directory, *arguments):
            return stack.enter_context(contextlib.closing(Supervisor(gridse_binary, directory, arguments)))

        yield start_process


@pytest.fixture
def start_cluster(start_supervisor, network_file, base_port, tmp_path):
    """A function that runs `gridse up` with further arguments and returns its Supervisor once it is ready."""

    def run_up(*arguments, network=network_file, port=base_port, name="cluster"):
        directory = tmp_path / name
        cluster = start_supervisor(
            directory, "up", "--network", network, "--data-dir", directory, "--base-port", port, *arguments
        )
        if "--await-restore" in arguments:
            wait_until(cluster.cluster_file.exists, "cluster.json exists")
        else:
            cluster.wait_until_ready()
        return cluster

    return run_up


@pytest.fixture
def cluster(start_cluster):
    """A ready cluster for SMALL_PRESET, with default options."""
    return start_cluster()


@pytest.fixture
def broker(gridse_binary, tmp_path, base_port):
    """A running mosquitto."""
    server = Broker(gridse_binary.parent / "libexec/mosquitto", tmp_path, base_port + BROKER_PORT_OFFSET)
    yield server
    server.stop_process()


@pytest.fixture
def telemetry_site(start_cluster, broker, tmp_path):
    site = TelemetrySite(start_cluster, broker, tmp_path)
    with site.exit_stack:
        yield site


@pytest.fixture
def deployment(run_gridse, gridse_binary, network_file, base_port, start_supervisor, tmp_path):
    """A client of a ready cluster with TLS, and each machine's Supervisor."""
    output_directory = tmp_path / "deployment"
    arguments = ("--hosts", ",".join(HOSTS), "--network", network_file, "--base-port", base_port, "--tls")
    run_gridse("init", "--retention=forever", *arguments, "--output", output_directory)
    directories = [shutil.copytree(output_directory / "machines" / host, tmp_path / host) for host in HOSTS]
    machines = [start_supervisor(directory, "start", directory) for directory in directories]
    client = ClusterClient(gridse_binary, output_directory)
    client.wait_until_ready()
    return client, machines
