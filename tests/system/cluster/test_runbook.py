"""The routine operations of docs/runbook.md, in turn and under load, keep every estimate that a reader has received."""

import contextlib
import re
import shutil
import threading
import time

import pytest
import requests

from .commands import run_until_available
from .conftest import HOSTS
from .harness import ClusterClient, delete_boot_records, wait_until
from .model_revision import write_revision
from .test_site_settings import set_retention

NEW_HOST = "127.0.0.5"
VIEWER_SECRET = "secret-of-the-viewer"
VIEWER_TOKEN = f'\n[[access_token]]\nname = "desk-1"\nrole = "viewer"\nsecret = "{VIEWER_SECRET}"\n'


class Site:
    """An operator's site directory and its machines."""

    def __init__(self, binary, run_gridse, start_supervisor, directory):
        self.run_gridse = run_gridse
        self.start_supervisor = start_supervisor
        self.directory = directory
        self.client = ClusterClient(binary, directory)
        self.machines = {}
        self.estimates = {}

    def run_command(self, *arguments, **options):
        return run_until_available(self.run_gridse, *arguments, "--cluster", self.client.cluster_file, **options)

    def copy_files(self, host):
        return shutil.copytree(self.directory / "machines" / host, self.directory.parent / host, dirs_exist_ok=True)

    def start_machine(self, host):
        self.machines[host] = self.start_supervisor(self.directory.parent / host, "start", self.directory.parent / host)

    def cut_power(self, host):
        machine = self.machines[host]
        machine.kill_all_processes()
        delete_boot_records(machine.directory, *machine.get_pids())

    def rotate_and_copy(self, command, *options):
        self.run_gridse("rotate", command, self.directory, *options)
        for directory in (self.directory / "machines").iterdir():
            self.copy_files(directory.name)

    def wait_for_estimate(self):
        time_ms = time.time() * 1000
        wait_until(lambda: max(list(self.estimates), default=0) > time_ms, "a reader has received a new estimate")

    def wait_until_healthy(self):
        self.wait_for_estimate()
        self.run_command("status", "--wait-s", 300)

    def record_estimates(self, is_stopped):
        while not is_stopped.wait(0.1):
            for gateway_index in range(2):
                with contextlib.suppress(requests.RequestException):
                    response = self.client.send_request("GET", "/v1/estimates/latest", gateway_index)
                    if response.ok:
                        self.estimates.setdefault(response.json()["snapshot_id"], response.content)

    @contextlib.contextmanager
    def apply_load(self):
        is_stopped = threading.Event()
        reader = threading.Thread(target=self.record_estimates, args=(is_stopped,))
        with self.client.start_replay("--switch-every", 5) as replay:
            output_reader = threading.Thread(target=replay.stdout.read, daemon=True)
            output_reader.start()
            reader.start()
            try:
                self.wait_until_healthy()
                yield
                self.wait_until_healthy()
            finally:
                is_stopped.set()
                reader.join()
                replay.kill()
                output_reader.join()

    def assert_estimates_unchanged(self):
        def read_estimate(snapshot_id):
            response = self.client.send_request("GET", f"/v1/estimates/{snapshot_id}")
            return response.status_code != 503 and response.content

        for snapshot_id, expected in self.estimates.items():
            content = wait_until(lambda id_=snapshot_id: read_estimate(id_), f"estimate {snapshot_id} is available")
            assert content == expected, snapshot_id


@pytest.fixture
def create_site(gridse_binary, run_gridse, start_supervisor, base_port, tmp_path):
    def run_init(name, network, *options):
        site = Site(gridse_binary, run_gridse, start_supervisor, tmp_path / name)
        options += ("--hosts", ",".join(HOSTS), "--base-port", base_port, "--tls", "--network", network)
        run_gridse("init", *options, "--output", site.directory)
        for host in HOSTS:
            site.copy_files(host)
        return site

    return run_init


@pytest.fixture
def site(create_site, network_file):
    """A running cluster whose retention and tokens were changed after `init`, the retention only on its machines."""
    site = create_site("site", network_file, "--retention=1s")
    with (site.directory / "cluster.toml").open("a") as config:
        config.write(VIEWER_TOKEN)
    for host in HOSTS:
        set_retention(site.copy_files(host) / "cluster.toml", "forever")
        site.start_machine(host)
    site.client.wait_until_ready()
    return site


def restart_machines(site):
    for host in HOSTS:
        site.machines[host].stop_process()
        site.start_machine(host)
        site.wait_until_healthy()


def restart_after_power_loss(site):
    for host in HOSTS:
        site.cut_power(host)
    for host in HOSTS[:2]:
        site.start_machine(host)

    def find_command():
        return re.search(
            r"gridse (consensus continue-without .*--data-dir \S+)", site.run_command("status", check=False).stdout
        )

    site.run_gridse(*wait_until(find_command, "the status prints a command")[1].split())
    site.wait_for_estimate()
    site.start_machine(HOSTS[2])
    site.wait_until_healthy()


def replace_disks(site):
    for host in HOSTS:
        site.cut_power(host)
        shutil.rmtree(site.machines[host].directory)
        site.copy_files(host)
        site.start_machine(host)
        site.wait_until_healthy()


def test_restarts_power_loss_and_disk_replacements(site):
    with site.apply_load():
        restart_machines(site)
        restart_after_power_loss(site)
        replace_disks(site)
    site.assert_estimates_unchanged()


def test_model_machines_secrets_backup_and_restore(site, create_site, network_file, base_port, tmp_path):
    backup = tmp_path / "backup"
    write_revision(network_file, tmp_path / "new.json")
    with site.apply_load():
        site.run_gridse("validate", tmp_path / "new.json")
        site.run_command("model", "activate", tmp_path / "new.json", "--dry-run")
        site.run_command("model", "activate", tmp_path / "new.json")
        site.wait_for_estimate()
        site.run_command("backup", "create", backup)
        site.run_command("model", "rollback")

        run_until_available(
            site.run_gridse, "add", site.directory, "--hosts", NEW_HOST, "--store", "--worker", "--base-port", base_port
        )
        site.copy_files(NEW_HOST)
        site.start_machine(NEW_HOST)
        wait_until(lambda: "joining" not in str(site.client.exchange_json("GET", "/v1/nodes")), "the nodes are active")
        site.run_command("drain", "store-0", "worker-0")
        site.wait_until_healthy()
        site.cut_power(HOSTS[1])
        shutil.rmtree(site.machines[HOSTS[1]].directory / "data")
        site.start_machine(HOSTS[1])
        site.wait_until_healthy()

        site.rotate_and_copy("token", "--name=desk-1")
        site.rotate_and_copy("token", "--name=desk-1", "--revoke-old")
        headers = {"Authorization": f"Bearer {VIEWER_SECRET}"}
        wait_until(
            lambda: all(site.client.send_request("GET", "/v1/timings", i, headers).status_code == 401 for i in (0, 1)),
            "both gateways refuse the leaked secret",
        )
        site.rotate_and_copy("certificates")
        for _ in range(3):
            site.rotate_and_copy("authority")
        site.run_gridse("rotate", "verify", site.directory)
    with site.apply_load():
        site.run_command("backup", "create", backup)
    site.assert_estimates_unchanged()
    site.run_command("backup", "create", backup, "--verify")

    for machine in site.machines.values():
        machine.stop_process()
    for host in HOSTS[1:]:
        shutil.rmtree(site.machines[host].directory)
    restored = create_site("restored", backup / "network.json", "--await-restore", "--retention=forever")
    for host in HOSTS:
        restored.start_machine(host)
    wait_until(
        lambda: restored.run_command("backup", "restore", backup, check=False).returncode == 0, "the backup is restored"
    )
    restored.estimates = site.estimates
    with restored.apply_load():
        restored.run_command("backup", "create", backup)
    restored.assert_estimates_unchanged()
