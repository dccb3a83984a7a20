"""Random, overlapping faults of machines, of the network, of single nodes and of telemetry devices."""

import contextlib
import random
import time
from collections import Counter

from .deployment import pause_processes
from .local_machines import keep_powered_off

NETWORK_FAULTS = "partition", "one-way partition", "broken link", "packet loss"
# Their number has no common factor with that of NETWORK_FAULTS.
MACHINE_FAULTS = (
    "power loss",
    "paused machine",
    "empty disk",
    "old disk",
    "power loss of all machines",
    "corrupt disk",
    "full disk",
    "clock ahead",
    "clock behind",
)
CLOCK_OFFSETS_S = 2, 60, 86_400


class FaultInjector:
    """Each round overlaps one fault of a group of machines, one of the network and several of single nodes.

    `groups` lists the sets of machines whose common failure the cluster tolerates. `device_site` may be None.
    """

    def __init__(self, deployment, groups, device_site, seed, period_ms):
        self.counts = Counter()
        self._deployment, self._groups, self._device_site = deployment, groups, device_site
        self._rng, self._period_s = random.Random(seed), period_ms / 1000

    def _log_fault(self, kind, target):
        self.counts[kind] += 1
        print(f"{1000 * time.time():.0f} {kind}: {target}", flush=True)

    def _log_group_fault(self, kind, group):
        suffix = f" ({len(group)} machines)" if len(group) > 1 else ""
        self._log_fault(kind + suffix, ", ".join(machine.host for machine in group))

    def _wait_for_snapshot_in_flight(self):
        time.sleep(self._period_s - time.time() % self._period_s + self._rng.uniform(0, 0.1 * self._period_s))

    def _choose_group(self):
        """Returns a group, and the other machines in random order."""
        group = self._rng.choice(self._groups)
        others = [machine for machine in self._deployment.machines if machine not in group]
        return group, self._rng.sample(others, len(others))

    def _inject_node_faults(self, machines, count):
        for _ in range(count):
            machine = self._rng.choice(machines)
            name, kind = self._rng.choice(machine.get_node_names()), self._rng.choice(["kill", "pause"])
            if self._rng.random() < 0.5:
                self._wait_for_snapshot_in_flight()
            # A node that has just exited by itself has no process.
            with contextlib.suppress(ProcessLookupError, KeyError):
                machine.signal_node(name, 0)
                self._log_fault(kind, name)
                if kind == "kill":
                    machine.kill_node(name)
                else:
                    machine.pause_node(name, self._rng.uniform(0.05, 1) * self._period_s)

    def _inject_network_fault(self, kind, stack):
        group, others = self._choose_group()
        others = others[:1] if kind == "broken link" else others
        self._log_group_fault(kind, group)
        for machine in group:
            stack.enter_context(machine.drop_packets(others, 10 if kind == "packet loss" else 100))
        for other in others if kind in ("partition", "broken link") else ():
            stack.enter_context(other.drop_packets(group))

    def _inject_machine_fault(self, kind, group, stack):
        """Of a group's disks, only the first may be an old copy. The others are then empty."""
        group = self._deployment.machines if kind == "power loss of all machines" else group
        self._log_group_fault(kind, group)
        if kind not in ("paused machine", "full disk", "clock ahead", "clock behind"):
            stack.enter_context(keep_powered_off(group))
        offset_s = self._rng.choice(CLOCK_OFFSETS_S)
        for machine in group:
            if kind == "paused machine":
                stack.enter_context(pause_processes(list(machine.get_pids().values())))
            elif kind == "full disk":
                stack.enter_context(machine.fill_disk())
            elif kind in ("clock ahead", "clock behind"):
                machine.set_clock_offset(offset_s if kind == "clock ahead" else -offset_s)
                stack.callback(machine.set_clock_offset, 0)
            elif kind == "old disk" and machine is group[0]:
                machine.restore_disk_image()
            elif kind in ("old disk", "empty disk"):
                machine.format_disk()
            elif kind == "corrupt disk":
                machine.corrupt_disk()

    def _inject_device_fault(self, stack):
        if self._device_site:
            kind, target, fault = self._device_site.choose_fault(self._rng, self._deployment)
            self._log_fault(kind, target)
            stack.enter_context(fault)

    def run_round(self, machine_fault, network_fault):
        """Begins and ends with a healthy cluster, so that only one group's disks at a time are lost.

        Once the network is repaired, the cluster must publish a complete estimate without the group.
        """
        group, others = self._choose_group()
        if machine_fault == "old disk":
            with keep_powered_off(group[:1]):
                self._log_group_fault("power loss", group[:1])
                group[0].save_disk_image()
            self._deployment.wait_for_recovery()
        with contextlib.ExitStack() as machine_stack:
            with contextlib.ExitStack() as network_stack:
                self._wait_for_snapshot_in_flight()
                self._inject_network_fault(network_fault, network_stack)
                self._inject_node_faults([*group, *others], count=4)
                self._wait_for_snapshot_in_flight()
                self._inject_machine_fault(machine_fault, group, machine_stack)
                self._inject_node_faults(others, count=0 if machine_fault == "power loss of all machines" else 4)
            if machine_fault != "power loss of all machines":
                with contextlib.ExitStack() as device_stack:
                    self._inject_device_fault(device_stack)
                    self._deployment.wait_for_complete_estimate()
        self._deployment.wait_for_recovery()
        with contextlib.ExitStack() as device_stack:
            self._inject_device_fault(device_stack)
            self._inject_node_faults([*group, *others], count=4)
        self._deployment.wait_for_recovery()

    def restart_all_machines(self):
        """Empties every cache, so that the final reads come from what was synced."""
        with contextlib.ExitStack() as stack:
            self._inject_machine_fault("power loss of all machines", [], stack)
        self._deployment.wait_for_recovery()
