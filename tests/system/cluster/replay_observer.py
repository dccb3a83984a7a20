"""Checks a replay's snapshots against the deadline, except those for which the CPU or the disk was overloaded."""

import contextlib
import math
import os
import re
import time
from pathlib import Path

from .harness import TIMEOUT_S
from .telemetry_site import get_time_ms, run_periodically

PERIOD_MS = 2000
SAMPLE_INTERVAL_MS = 250
# The machine is overloaded if the average process waits for a CPU for more than this share of the time.
OVERLOAD_WAIT_SHARE = 0.1
# A snapshot needs several consecutive writes to the stores and etcd.
OVERLOAD_SYNC_DURATION_MS = 100
OVERLOAD_TIMEOUT_S = 5 * TIMEOUT_S


def get_snapshot_id(line):
    return int(re.search(r"snapshot (\d+) ", line)[1])


class ReplayObserver:
    """Reads a replayer's lines. A miss fails the test, unless the measured load of the machine explains it."""

    def __init__(self, cluster, replayer):
        self.cluster, self.replayer = cluster, replayer
        self.lines = []
        self.miss_count = 0
        self.waits_ms_by_pid = {}
        self.samples = []
        self.sync_end_times_ms = {}  # by start time; None until it has ended

    def sample_disk_sync(self, _):
        start_ms = get_time_ms()
        self.sync_end_times_ms[start_ms] = None
        with (self.cluster.directory / "sync-probe").open("ab", buffering=0) as file:
            file.write(b"0")
            os.fsync(file.fileno())
        self.sync_end_times_ms[start_ms] = get_time_ms()

    def get_sync_duration_ms(self, snapshot_id):
        """Return the duration of the longest fsync within a period of `snapshot_id`."""
        intervals = [(start_ms, end_ms or get_time_ms()) for start_ms, end_ms in self.sync_end_times_ms.copy().items()]
        first_ms, last_ms = snapshot_id - PERIOD_MS, snapshot_id + PERIOD_MS
        return max((end - start for start, end in intervals if start <= last_ms and end >= first_ms), default=0)

    def sample_cpu_wait(self, _):
        """Record the mean time for which the main threads of the nodes and the replayer have waited for a CPU."""
        pids = (self.replayer.pid, *self.cluster.get_pids().values())
        for pid in pids:
            with contextlib.suppress(OSError):
                self.waits_ms_by_pid[pid] = int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e6
        self.samples.append((get_time_ms(), sum(self.waits_ms_by_pid.values()) / len(pids)))

    def get_wait_share(self, snapshot_id):
        """Return the share of the time within a period of `snapshot_id` that was spent waiting for a CPU."""
        samples = [sample for sample in self.samples if abs(sample[0] - snapshot_id) <= PERIOD_MS]
        if len(samples) < 2:
            return 1  # This process did not run either.
        (start_ms, start_wait_ms), *_, (end_ms, end_wait_ms) = samples
        return (end_wait_ms - start_wait_ms) / (end_ms - start_ms)

    def read_next_hit(self, error_limit_pu=math.inf):
        """Return the line of the next hit. Reaching `error_limit_pu`, as after a late switch report, is a miss."""
        deadline = time.monotonic() + OVERLOAD_TIMEOUT_S
        was_overloaded = False
        while True:
            self.lines.append(line := self.replayer.stdout.readline())
            wait_share = self.get_wait_share(get_snapshot_id(line))
            sync_duration_ms = self.get_sync_duration_ms(get_snapshot_id(line))
            print(f"CPU wait {wait_share:.0%}, fsync {sync_duration_ms} ms: {line}", end="")
            if " hit " in line and float(re.search(r"error (\S+) pu", line)[1]) < error_limit_pu:
                return line
            # Load shedding outlasts the overload, so the misses up to the next hit belong to it.
            was_overloaded |= wait_share > OVERLOAD_WAIT_SHARE or sync_duration_ms > OVERLOAD_SYNC_DURATION_MS
            assert was_overloaded, line
            assert time.monotonic() < deadline, f"no hit for {OVERLOAD_TIMEOUT_S} s"
            self.miss_count += 1

    def read_hit_after(self, time_ms):
        """Check all snapshots up to the first hit after `time_ms`, and return its line."""
        while get_snapshot_id(line := self.read_next_hit()) <= time_ms:
            pass
        return line


@contextlib.contextmanager
def observe_replay(cluster, *arguments):
    with cluster.start_replay(*arguments) as replayer:
        observer = ReplayObserver(cluster, replayer)
        with (
            run_periodically(SAMPLE_INTERVAL_MS, observer.sample_cpu_wait),
            run_periodically(SAMPLE_INTERVAL_MS, observer.sample_disk_sync),
        ):
            yield observer
