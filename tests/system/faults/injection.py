"""Faults of processors and disks."""

import contextlib
import random
import subprocess
import time

import pytest

from cluster.harness import find_live_processes, wait_until

from .deployment import pause_processes

CORRUPTION_INTERVAL_BYTES = 3000
# etcd preallocates its log files, and a short run uses only their beginning.
MAX_CORRUPTED_BYTES_PER_FILE = 4_000_000
DETACH_TIMEOUT_S = 2
SLOW_DISK = "fsync,fdatasync", "delay_enter=400ms"
FULL_DISK = "write,pwrite64,fallocate", "error=ENOSPC"
FAILING_FSYNC = "fsync,fdatasync", "error=EIO"


def throttle_processes(group_ids, duration_s):
    """Lets the processes run for 10 ms in every 150 ms."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        with pause_processes(group_ids):
            time.sleep(0.14)
        time.sleep(0.01)


def list_data_files(machine, role=None):
    directories = [machine.data_directory / name for name in machine.get_node_names(role)]
    return sorted(path for directory in directories for path in directory.rglob("*") if path.is_file())


def corrupt_files(paths, first_offset):
    """Inverts about one byte per CORRUPTION_INTERVAL_BYTES in each file, after `first_offset`."""
    assert paths
    rng = random.Random(1)
    for path in paths:
        with path.open("r+b") as file:
            end_offset = min(path.stat().st_size, MAX_CORRUPTED_BYTES_PER_FILE) - CORRUPTION_INTERVAL_BYTES
            for start_offset in range(first_offset, end_offset, CORRUPTION_INTERVAL_BYTES):
                offset = file.seek(start_offset + rng.randrange(CORRUPTION_INTERVAL_BYTES))
                inverted = bytes(value ^ 0xFF for value in file.read(1))
                file.seek(offset)
                file.write(inverted)


@contextlib.contextmanager
def inject_disk_fault(machine, system_calls, effect):
    """Applies an strace `effect` to `system_calls` on the machine's data files. Unlike LD_PRELOAD it reaches etcd."""
    group_ids = [machine.get_pids()[name] for role in ("store", "consensus") for name in machine.get_node_names(role)]
    trace_file = machine.directory / "strace.log"
    trace_file.write_text("")
    command = ["strace", "-f", "-qq", f"--output={trace_file}", f"--trace={system_calls}"]
    command += [f"--inject={system_calls}:{effect}", *(f"--attach={pid}" for pid in find_live_processes(group_ids))]
    command += [f"--trace-path={path}" for path in list_data_files(machine)]
    with subprocess.Popen(command) as tracer:
        try:
            wait_until(
                lambda: any(word in trace_file.read_text() for word in ("INJECTED", "DELAYED")), "strace injects"
            )
            yield
        finally:
            tracer.terminate()
            # strace can deadlock while it detaches from an exiting process. After SIGKILL, the kernel detaches it.
            with contextlib.suppress(subprocess.TimeoutExpired):
                tracer.wait(DETACH_TIMEOUT_S)
            tracer.kill()


def can_attach_tracer():
    with subprocess.Popen(["sleep", "0.2"]) as sibling:
        return "not permitted" not in subprocess.getoutput(f"strace -qq --trace=none --attach={sibling.pid}")


requires_ptrace = pytest.mark.skipif(not can_attach_tracer(), reason="strace may not attach to other processes")
