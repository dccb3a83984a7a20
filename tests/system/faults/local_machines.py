"""Machines on one host, each with its own network namespace and its own ext4 disk in memory.

Use them only in a process that `build_isolation_command` started, so that no link, mount or process outlives it.
"""

import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import tempfile
from pathlib import Path

from cluster.harness import delete_boot_records, wait_until

from .deployment import Machine
from .injection import corrupt_files, list_data_files

SUBNET = "10.20.30"
CLIENT_HOST = f"{SUBNET}.254"
# Sparse. A store refuses writes below 512 MB of free space.
DISK_SIZE = "8G"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def run_shell(command, **options):
    subprocess.run(command, shell=True, check=True, text=True, **options)


def build_isolation_command(*command):
    """Runs `command` in new network, mount and PID namespaces, under a shell that reaps orphans."""
    setup = (
        "mount -t tmpfs tmpfs /dev/shm && ip link set lo up && ip link add switch type bridge"
        f" && ip address add {CLIENT_HOST}/24 dev switch && ip link set switch up"
    )
    namespaces = "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"
    return ["unshare", *namespaces, "bash", "-c", f'{setup} && "$@"; exit $?', "bash", *map(str, command)]


def can_create_machines():
    if not shutil.which("unshare"):
        return False
    with tempfile.TemporaryDirectory() as directory:
        probe = (
            "ip link add port type veth peer name eth0 && nft add table ip probe && truncate -s 8M /dev/shm/disk"
            f" && mkfs.ext4 -q /dev/shm/disk && mount -o loop /dev/shm/disk {directory}"
        )
        return subprocess.run(build_isolation_command("sh", "-c", probe), capture_output=True).returncode == 0


class LocalMachine(Machine):
    """`directory` is named after the machine's address in SUBNET."""

    def __init__(self, binary, directory):
        self.host = directory.name
        self._port = f"port{self.host.rpartition('.')[2]}"
        self._image = Path("/dev/shm") / f"{self.host}.img"
        self._enter_namespace = f"nsenter --net=/dev/shm/{self.host}.net"
        namespace = f"/dev/shm/{self.host}.net"
        run_shell(
            f"touch {namespace} && unshare --net={namespace} true"
            f" && ip link add {self._port} type veth peer name eth0 netns {namespace}"
            f" && ip link set {self._port} master switch up && {self._enter_namespace}"
            f" sh -c 'ip link set lo up && ip address add {self.host}/24 dev eth0 && ip link set eth0 up'"
        )
        self.data_directory = directory / "data"
        self.data_directory.mkdir(exist_ok=True)
        self.format_disk()
        self._mount_disk()
        super().__init__(binary, directory, has_fake_clock=True, command_prefix=self._enter_namespace.split())

    def format_disk(self):
        self._image.unlink(missing_ok=True)
        options = "-q -m 0 -J size=16 -E lazy_itable_init=1,lazy_journal_init=1,nodiscard"
        run_shell(f"truncate -s {DISK_SIZE} {self._image} && mkfs.ext4 {options} {self._image}")

    def _mount_disk(self):
        subprocess.run(["mount", "-o", "loop,noinit_itable", self._image, self.data_directory], check=True)

    def _discard_unsynced_writes(self):
        assert self.data_directory.is_mount(), f"{self.data_directory} is not the mount point of a test disk"
        descriptor = os.open(self.data_directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def save_disk_image(self):
        """The machine must be without power."""
        run_shell(f"cp --sparse=always {self._image} {self._image}.old")

    def restore_disk_image(self):
        Path(f"{self._image}.old").replace(self._image)

    def corrupt_disk(self):
        """The machine must be without power."""
        self._mount_disk()
        corrupt_files(list_data_files(self), first_offset=16384)
        subprocess.run(["umount", self.data_directory], check=True)

    @contextlib.contextmanager
    def fill_disk(self):
        filler_path = self.data_directory / "filler"
        # It fails once it has allocated all free blocks.
        subprocess.run(["fallocate", f"--length={DISK_SIZE}", filler_path], capture_output=True)
        assert shutil.disk_usage(self.data_directory).free < 2**20
        yield
        filler_path.unlink()

    def drop_packets(self, sources, percentage=100):
        """Drops incoming packets of the machines `sources`. Clients still reach this machine."""
        hosts = ", ".join(source.host for source in sources)
        return self._apply_input_rule(f"ip saddr {{ {hosts} }} numgen random mod 100 <= {percentage - 1} drop")

    def drop_packets_from_ports(self, ports):
        """Drops incoming packets of the servers on `ports` of CLIENT_HOST."""
        return self._apply_input_rule(f"ip saddr {CLIENT_HOST} tcp sport {{ {', '.join(map(str, ports))} }} drop")

    @contextlib.contextmanager
    def _apply_input_rule(self, rule):
        table = f"table ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
        run_shell(f"{self._enter_namespace} nft -f -", input=table)
        yield
        run_shell(f"{self._enter_namespace} nft delete table ip faults")

    def stop_without_warning(self):
        """The first half of a power loss: no peer gets a reset, and the disk keeps only what was synced."""
        run_shell(f"ip link set {self._port} nomaster")
        for process_id in self.process.pid, *(-group_id for group_id in self.get_pids().values()):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGSTOP)
        self._discard_unsynced_writes()

    def release_disk(self):
        self.kill_all_processes()
        delete_boot_records(self.directory, *self.get_node_names())
        command = ["umount", self.data_directory]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "the disk is unmounted")

    def restore_power(self):
        self._mount_disk()
        run_shell(f"ip link set {self._port} master switch")
        self.start_process()


@contextlib.contextmanager
def keep_powered_off(machines):
    for machine in machines:
        machine.stop_without_warning()
    for machine in machines:
        machine.release_disk()
    yield
    for machine in machines:
        machine.restore_power()
