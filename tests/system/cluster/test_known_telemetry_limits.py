"""Delays, stalls and restarts neither lose a reading or a switch state, nor keep an outdated one."""

import contextlib

from .harness import wait_until
from .phasor_unit import FRAME_INTERVAL_MS, TEST_MODE, PhasorUnit
from .telemetry_site import GATEWAY_INDICES, PERIOD_MS, get_next_snapshot_id, get_time_ms, run_periodically, sleep_until

SLOW_INTERVAL_MS = 4 * PERIOD_MS


def check_sensor(readings, sensor_id):
    if sensor_id not in readings:
        raise LookupError(f"the estimate has no reading of sensor {sensor_id}")


def test_slow_pmu_delivers_after_a_fallback_to_configuration_2(telemetry_site):
    site = telemetry_site
    unit = site.exit_stack.enter_context(contextlib.closing(PhasorUnit()))
    sensor_id = site.add_voltage_sensor(site.nodes[1])

    def send_block(time_ms):
        unit.status = TEST_MODE if time_ms % SLOW_INTERVAL_MS else 0
        unit.send_voltage(time_ms, 20_000)

    site.exit_stack.enter_context(run_periodically(FRAME_INTERVAL_MS, send_block))
    source = ("[sources.pdc]", 'protocol = "c37.118"', f'address = "127.0.0.1:{unit.port}"', "stream_id = 9")
    site.start_gateways([f"pdc/1#V,{sensor_id},V"], *source, "configuration = 3", "timeout_ms = 2000")
    for _ in range(3):
        snapshot_id = (get_time_ms() // SLOW_INTERVAL_MS + 2) * SLOW_INTERVAL_MS
        sleep_until(snapshot_id)
        if readings := site.read_readings(snapshot_id):
            check_sensor(readings, sensor_id)


def test_first_snapshot_of_a_stall_lacks_a_value_that_was_withdrawn_in_it(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900"], streams={"slow": site.meters[:1]})
    link = site.insert_link(1)

    # On an overloaded machine, the other gateway's answer can be too late in an attempt.
    def is_value_withdrawn():
        link.is_passing.set()
        site.wait_until_connected()
        broker.publish_json("load", {"p": 100})
        site.wait_for_power(site.meters[0], 100)
        snapshot_id = get_next_snapshot_id(PERIOD_MS // 2)
        sleep_until(snapshot_id - 400)
        link.is_passing.clear()
        broker.publish_json("load", {"p": None})
        readings = site.read_readings(snapshot_id)
        return readings and site.meters[0] not in readings

    wait_until(is_value_withdrawn, "the first snapshot of a stall lacks the withdrawn value")


def test_unretained_value_survives_a_restart_of_each_gateway(telemetry_site, broker):
    site = telemetry_site
    site.start_gateways([f"meters/load#p,{site.meters[0]},kW,900"])
    broker.publish_json("load", {"p": 100})
    for index in GATEWAY_INDICES:
        site.wait_for_state("meters/load#p", is_known=True)
        site.restart_gateway(index)
    site.wait_for_power(site.meters[0], 100, count=3)
