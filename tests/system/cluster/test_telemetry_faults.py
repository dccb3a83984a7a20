"""A seeded sequence of faults of gateways, links, the broker and a phasor unit, checked against what was sent."""

import collections
import contextlib
import itertools
import os
import random
import signal
import threading
import time

import pytest

from .harness import wait_until
from .phasor_unit import CONFIGURATION_CHANGE, FRAME_INTERVAL_MS, TEST_MODE, PhasorUnit
from .telemetry_site import (
    GATEWAY_INDICES,
    PERIOD_MS,
    Link,
    get_next_snapshot_id,
    get_time_ms,
    run_periodically,
    sleep_until,
)

HOLD_S = 3
# The default tolerance_ms and the resolution of the delay bound, with a margin.
MAX_TIME_ERROR_MS = 400
RATED_VOLTAGE = 20_000


def compute_voltage(time_ms):
    return RATED_VOLTAGE + 2 * (time_ms // FRAME_INTERVAL_MS % 101)


def count_operations(statuses):
    return sum(previous != status for previous, status in itertools.pairwise(statuses))


class FaultRun:
    def __init__(self, site, seed, has_device_times, *, has_phasor_breaker=False):
        self.site, self.random, self.has_device_times = site, random.Random(seed), has_device_times
        self.powers_kw = itertools.count(100)
        self.time_ranges_ms = {}  # by power: between which times it was measured, or reached the broker
        self.statuses = [1]  # that the device or the operator has stated
        self.reports = []  # the device's messages, as arguments of publish_members
        self.unit = site.exit_stack.enter_context(contextlib.closing(PhasorUnit()))
        self.phasor_sensor = site.add_voltage_sensor(site.nodes[1])
        rows = [
            f"pdc/1#V,{self.phasor_sensor},V",
            f"meters/fast#p,{site.head_meter},kW",
            f"meters/slow#p,{site.meters[0]},kW,{HOLD_S}",
            f"meters/bay#s,{site.breaker},from_status",
        ]
        port = self.unit.port
        if has_phasor_breaker:
            self.phasor_link = site.exit_stack.enter_context(contextlib.closing(Link(port)))
            self.switched_load, port = site.loads[site.nodes[-1]], self.phasor_link.port
            rows.append(f"pdc/1#CB,{self.switched_load},status")
        source = ("[sources.pdc]", 'protocol = "c37.118"', f'address = "127.0.0.1:{port}"', "stream_id = 9")
        site.start_gateways(rows, *source)
        self.link = site.insert_link(1)
        for schedule in (
            run_periodically(
                FRAME_INTERVAL_MS, lambda time_ms: self.unit.send_voltage(time_ms, compute_voltage(time_ms))
            ),
            run_periodically(PERIOD_MS, lambda time_ms: self.publish_power("fast", time_ms)),
            run_periodically(5 * PERIOD_MS, lambda _: self.publish_power("slow", get_time_ms()), PERIOD_MS // 2),
        ):
            site.exit_stack.enter_context(schedule)

    def publish_members(self, topic, members, time_ms, **options):
        self.site.broker.publish_json(
            topic, members | ({"time_ms": time_ms} if self.has_device_times else {}), **options
        )

    def publish_power(self, topic, time_ms):
        power_kw = next(self.powers_kw)
        self.time_ranges_ms[power_kw] = (time_ms, time_ms if self.has_device_times else float("inf"))
        try:
            self.publish_members(topic, {"p": power_kw}, time_ms)
        finally:
            if not self.has_device_times:
                self.time_ranges_ms[power_kw] = (time_ms, get_time_ms())

    def report_switching(self, *, retain):
        self.statuses.append(1 - self.statuses[-1])
        self.reports.append(("bay", {"s": bool(self.statuses[-1])}, get_time_ms()))
        self.publish_members(*self.reports[-1], retain=retain)

    def report_two_operations(self, *, retains_second):
        for retain in (True, retains_second):
            self.report_switching(retain=retain)
            time.sleep(0.5)
            self.wait_for_switch()

    def operate_switch(self, *, has_operator=True):
        """Ends shortly before a snapshot's time, where a value that has waited would seem aligned."""
        for is_operator in (False, True) if has_operator and self.random.random() < 0.5 else (False,):
            if is_operator:
                self.statuses.append(1 - self.statuses[-1])
                self.site.enter_status(self.statuses[-1])
            else:
                self.report_switching(retain=True)
            time.sleep(0.5)
        sleep_until(get_next_snapshot_id(PERIOD_MS) - 50)

    def pause_gateway(self):
        gateway_index = self.random.choice(GATEWAY_INDICES)
        self.site.cluster.signal_node(f"gateway-{gateway_index}", signal.SIGSTOP)
        self.operate_switch(has_operator=gateway_index != 0)
        self.site.cluster.signal_node(f"gateway-{gateway_index}", signal.SIGCONT)

    def stall_link(self):
        self.link.is_passing.clear()
        self.operate_switch()
        self.link.is_passing.set()

    def cut_link(self):
        self.link.is_up = False
        self.operate_switch()
        self.link.is_up = True

    def restart_gateway(self):
        self.site.restart_gateway(0)

    def replay_reports(self):
        """The device sends its last reports again, which only their times can show."""
        self.report_two_operations(retains_second=True)
        self.site.restart_gateway(0)
        for report in self.reports[-2 if self.has_device_times else -1 :]:
            self.publish_members(*report, retain=True)
            time.sleep(self.random.choice([0.05, 0.5]))

    def fetch_older_retained_state(self):
        self.report_two_operations(retains_second=False)
        self.site.cause_gap(self.link)

    def send_burst(self):
        self.site.check_burst(self.link)

    def pause_broker(self):
        self.site.broker.process.send_signal(signal.SIGSTOP)
        sleep_until(get_next_snapshot_id(PERIOD_MS) - 50)
        self.site.broker.process.send_signal(signal.SIGCONT)

    def restart_broker(self):
        self.site.broker.stop_process()
        self.site.broker.start_process()

    def pause_phasor_unit(self):
        with self.unit.lock:
            time.sleep(1.5)
        self.unit.drop_connections()

    def reconfigure_phasor_unit(self):
        mode = self.random.choice([0, TEST_MODE])
        with self.unit.lock:
            self.unit.status = mode | CONFIGURATION_CHANGE
            self.unit.send_voltage(time_ms := get_time_ms(), compute_voltage(time_ms))
        time.sleep(1)
        with self.unit.lock:
            self.unit.status, self.unit.volts_per_step = 0, 3 - self.unit.volts_per_step

    def stall_phasor_link(self):
        self.phasor_link.is_passing.clear()
        self.operate_switch()
        self.phasor_link.is_passing.set()

    def restart_phasor_unit(self):
        """It returns with another scale, and without the configuration change bit."""
        with self.unit.lock:
            self.unit.drop_connections()
            self.unit.volts_per_step = 3 - self.unit.volts_per_step

    def reconfigure_broker(self):
        self.site.broker.stop_process()
        self.site.broker.start_process("max_queued_messages 20")
        self.site.wait_until_connected()
        self.stall_link()

    def reconfigure_gateways(self):
        self.site.activate_model(self.site.dataset)
        self.operate_switch()
        self.site.restart_gateway(0)

    def inject_faults_with_phasor_switching(self):
        faults = [self.stall_phasor_link, self.restart_phasor_unit, self.reconfigure_broker, self.reconfigure_gateways]
        faults += [self.pause_gateway, self.pause_phasor_unit, self.reconfigure_phasor_unit]
        expected_statuses = []
        for inject_fault in self.random.sample(faults, len(faults)):
            expected_statuses.append(1 - self.unit.breaker_bit)
            operation = threading.Timer(0.3, setattr, (self.unit, "breaker_bit", expected_statuses[-1]))
            operation.start()
            inject_fault()
            operation.join()
            wait_until(lambda: self.read_load_statuses() == expected_statuses, "each operation is logged once")
            self.wait_for_switch()

    def read_load_statuses(self):
        changes = self.site.cluster.exchange_json("GET", "/v1/topology/changes")["changes"]
        loads = [load for change in changes for load in (change.get("update") or {}).get("sym_load", [])]
        return [status for status, _ in itertools.groupby(load["status"] for load in loads)]

    def inject_faults(self):
        faults = [self.pause_gateway, self.pause_gateway, self.stall_link, self.cut_link, self.restart_gateway]
        faults += [self.pause_broker, self.restart_broker, self.pause_phasor_unit, self.reconfigure_phasor_unit]
        faults += [self.replay_reports, self.fetch_older_retained_state, self.send_burst]
        for inject_fault in [*self.random.sample(faults, len(faults)), self.pause_gateway]:
            stated_count, logged_count = len(self.statuses), len(self.read_logged_statuses())
            inject_fault()
            time.sleep(1)
            self.wait_for_switch()
            logged = self.read_logged_statuses()[logged_count - 1 :]
            stated = [logged[0], *self.statuses[stated_count - 1 :]]
            assert count_operations(logged) <= count_operations(stated), inject_fault.__name__

    def read_logged_statuses(self):
        return [1, *self.site.read_logged_statuses()]

    def wait_for_switch(self):
        def is_right_or_unknown():
            sources = map(self.site.read_source, GATEWAY_INDICES)
            is_unknown = all("meters/bay#s" in source["missing_points"] for source in sources)
            return is_unknown or self.read_logged_statuses()[-1] == self.statuses[-1]

        wait_until(is_right_or_unknown, "the switch has its last state, or is unknown")

    def check_readings(self, snapshot_id, origin_counts):
        for sensor_id, reading in (self.site.read_readings(snapshot_id) or {}).items():
            origin_counts[sensor_id, reading["origin"]] += 1
            if sensor_id == self.phasor_sensor:
                assert reading["value"] * RATED_VOLTAGE == pytest.approx(compute_voltage(snapshot_id), abs=0.9)
            elif sensor_id != self.site.voltage_sensor:
                earliest_ms, latest_ms = self.time_ranges_ms[round(reading["value"] * 1000)]
                max_age_ms = HOLD_S * 1000 if reading["origin"] == "held" else 0
                assert earliest_ms - MAX_TIME_ERROR_MS <= snapshot_id <= latest_ms + max_age_ms + MAX_TIME_ERROR_MS


@pytest.mark.parametrize("has_device_times", [False, True])
@pytest.mark.parametrize("has_phasor_breaker", [False, True])
def test_values_and_switch_states_stay_right_under_faults(telemetry_site, has_device_times, has_phasor_breaker):
    site = telemetry_site
    seed = int(os.environ.get("GRIDSE_TELEMETRY_SEED", "1"))
    run = FaultRun(site, seed, has_device_times, has_phasor_breaker=has_phasor_breaker)
    snapshot_ids = itertools.count(get_next_snapshot_id(), PERIOD_MS)
    if has_phasor_breaker:
        run.inject_faults_with_phasor_switching()
    else:
        run.inject_faults()
    end_time_ms = get_time_ms() + 3 * PERIOD_MS
    origin_counts = collections.Counter()

    def check_next_snapshot():
        snapshot_id = next(snapshot_ids)
        run.check_readings(snapshot_id, origin_counts)
        kinds = [(run.phasor_sensor, "measured"), (site.head_meter, "measured"), (site.meters[0], "held")]
        return snapshot_id > end_time_ms and all(origin_counts[kind] for kind in kinds)

    wait_until(check_next_snapshot, "every kind of reading has been checked")
    run.wait_for_switch()
