"""A three-machine deployment with TLS on loopback addresses, under the promise checker's workload."""

import contextlib
import os
import shutil
import signal
import struct
import subprocess
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

import requests

from cluster.harness import TIMEOUT_S, ClusterClient, Supervisor, delete_boot_records, reserve_ports, wait_until
from gridse_check.promises.checks.runner import check_record
from gridse_check.promises.workload.runner import GridOptions, WorkloadOptions, run_workload

HOSTS = ("127.0.0.2", "127.0.0.3", "127.0.0.4")
PERIOD_MS = 500
CHECKER_PROCESS_COUNT = 2
# To connect, and to wait for a response. A gateway may be paused or without power.
READ_TIMEOUT_S = 1, 6
CLOCK_OFFSET_SOURCE = Path(__file__).with_name("clock_offset.c")


class Machine(Supervisor):
    """A `gridse start` process. With `has_fake_clock`, its nodes' wall clock has an offset; that of etcd does not."""

    def __init__(self, binary, directory, has_fake_clock, command_prefix=()):
        self.data_directory = directory / "data"
        self._clock_file = directory / "clock-offset"
        self._clock_file.touch()
        variables = []
        if has_fake_clock:
            library = directory / "clock_offset.so"
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, CLOCK_OFFSET_SOURCE], check=True)
            variables = [f"LD_PRELOAD={library}", f"CLOCK_OFFSET_FILE={self._clock_file}"]
        super().__init__("env", directory, [*variables, *command_prefix, binary, "start", directory])

    def set_clock_offset(self, offset_s):
        with self._clock_file.open("r+b") as file:
            file.write(struct.pack("q", offset_s))

    def get_node_names(self, role=None):
        return [name for name in self.get_pids() if role in (None, name.partition("-")[0])]

    @contextlib.contextmanager
    def keep_stopped(self):
        self.kill_all_processes()
        yield
        self.start_process()

    def cut_power(self):
        self.kill_all_processes()
        delete_boot_records(self.directory, *self.get_node_names())

    def back_up_disk(self):
        """Returns a crash-consistent copy of the data directory."""
        with pause_processes(self.get_pids().values()):
            return shutil.copytree(self.data_directory, self.directory / "backup")

    def replace_disk(self, backup_directory=None):
        """Replaces the data of a stopped machine with `backup_directory`, or with an empty directory."""
        shutil.rmtree(self.data_directory)
        self.data_directory.mkdir()
        if backup_directory:
            backup_directory.replace(self.data_directory)


@contextlib.contextmanager
def pause_processes(group_ids):
    for group_id in group_ids:
        os.killpg(group_id, signal.SIGSTOP)
    yield
    for group_id in group_ids:
        os.killpg(group_id, signal.SIGCONT)


class Deployment(ClusterClient):
    def __init__(self, binary, directory, workload_directory, machines):
        super().__init__(binary, directory)
        self.machines = machines
        self.has_stream_outages = False
        """Whether the workload's own scenarios lack streams, as under field conditions."""
        self.record_path = directory / "record.sqlite"
        self._options = WorkloadOptions(self.cluster_file, self.record_path, recovery_timeout_s=TIMEOUT_S)
        self._grid_options = GridOptions(workload_directory / "input.json", workload_directory / "updates.json")

    def find_nodes(self, role):
        """Returns the machine and the name of each node with `role`."""
        return [(machine, name) for machine in self.machines for name in machine.get_node_names(role)]

    def get_group_ids(self, role):
        return [machine.get_pids()[name] for machine, name in self.find_nodes(role)]

    def read_document(self, path):
        """Returns the response of the first gateway that has one, else an empty dictionary."""
        for gateway_index in range(len(self.read_cluster_file()["gateways"])):
            with contextlib.suppress(requests.RequestException):
                if (response := self.send_request("GET", path, gateway_index, timeout=READ_TIMEOUT_S)).ok:
                    return response.json()
        return {}

    def wait_for_complete_estimate(self):
        """Waits for a future snapshot whose estimate has every zone and every stream."""
        start_ms = 1000 * time.time()

        def is_latest_complete():
            estimate = self.read_document("/v1/estimates/latest?table=zones")
            is_new = estimate.get("snapshot_id", 0) > start_ms
            return (
                is_new
                and (self.has_stream_outages or not estimate["missing_streams"])
                and all(zone["status"] != "stale" for zone in estimate["zones"])
            )

        wait_until(is_latest_complete, "a complete estimate is published")

    def _wait_for_exact_model(self):
        """The checker's limits are in sigmas, which fall once the cluster knows that its model is exact."""

        def has_exact_model():
            version = self.read_document("/v1/estimates/latest").get("topology_version", 1)
            tolerances = self.read_document(f"/v1/topology/{version}").get("tolerances")
            return tolerances and tolerances["impedance"] == 0 and tolerances["sensor_fault"] <= 1e-4

        wait_until(has_exact_model, "an estimate has the tolerances of an exact model")

    def is_calibrated(self):
        return self.read_document("/v1/calibration").get("calibration_version") is not None

    def wait_for_recovery(self):
        self.wait_until_ready()
        self.wait_for_complete_estimate()
        try:
            wait_until(lambda: self.read_document("/v1/status").get("healthy"), "the cluster is healthy")
        except AssertionError as error:
            error.add_note(f"problems: {self.read_document('/v1/status').get('problems')}")
            raise

    def run_workload(self, seed=WorkloadOptions.seed, **grid_options):
        return run_workload(replace(self._options, seed=seed), replace(self._grid_options, **grid_options))

    @contextlib.contextmanager
    def expect_promises_kept(self, *expected_situations, is_learning=False, **grid_options):
        """Runs the workload around the body. Then the cluster must recover, and the record must pass every check.

        Each of `expected_situations` is a key of the checker's coverage that the body's faults must have caused.
        The body begins once the cluster has learned its tolerances or, with `is_learning`, before the first snapshot.
        """
        with self.run_workload(**grid_options):
            if not is_learning:
                self._wait_for_exact_model()
                self.wait_for_recovery()
            yield
            self.wait_for_recovery()
        findings = check_record(
            self.record_path, CHECKER_PROCESS_COUNT, skips_contradicted=True, executable=self.binary
        ).findings
        print(findings.format_report())
        assert findings.has_passed, findings.violations[:3]
        assert [situation for situation in expected_situations if not findings.coverage[situation]] == []


@contextlib.contextmanager
def start_deployment(
    binary,
    workload_directory,
    directory,
    has_fake_clocks=False,
    init_options=(),
    period_ms=PERIOD_MS,
    hosts=HOSTS,
    create_machine=None,
):
    create_machine = create_machine or partial(Machine, has_fake_clock=has_fake_clocks)
    with reserve_ports() as base_port, contextlib.ExitStack() as stack:
        options = [f"--hosts={','.join(hosts)}", f"--base-port={base_port}", f"--period-ms={period_ms}", "--tls"]
        paths = [f"--network={workload_directory / 'input.json'}", f"--output={directory}"]
        subprocess.run([binary, "init", "--retention=forever", *options, *init_options, *paths], check=True)
        machines = [
            stack.enter_context(contextlib.closing(create_machine(binary, machine_directory)))
            for machine_directory in sorted(directory.glob("machines/*"))
        ]
        deployment = Deployment(binary, directory, workload_directory, machines)
        deployment.wait_until_ready()
        yield deployment
