"""A rejected voltmeter that is between phases or symmetric raises the unconfirmed alarms of what it reads."""

import pytest

from imported_models import import_model, write_circuit
from phase_cases import PhaseCase, set_exact_readings

from .test_alarm_lost_readings import PERIOD_MS, publish_readings
from .test_phase_alarms import LINE_WIRING, MEASURED_ATTRIBUTES, ZONE_STATUSES, list_active

TRUNK = """clear
new circuit.sag basekv=12.47 bus1=source pu=1.0 mvasc3=2000 mvasc1=2000
new line.trunk bus1=source bus2=mid length=1 units=km r1=0.3 x1=0.4 r0=0.6 x0=1.2 c1=0 c0=0
new load.mid bus1=mid phases=3 kv=12.47 kw=900 kvar=300
"""
CENTER_TAP = """
new transformer.pole phases=1 windings=3 buses=[mid.1.0 pole.1.0 pole.0.2] kvs=[7.2 0.12 0.12] kvas=[50 50 50]
~ %rs=[0.6 1.2 1.2] xhl=2 xht=2 xlt=1.4
new line.drop phases=2 bus1=pole.1.2 bus2=house.1.2 length=0.03 units=km r1=0.6 x1=0.1 r0=0.6 x0=0.1 c1=0 c0=0
new load.house bus1=house.1.2 phases=1 kv=0.24 kw=10 kvar=2
"""
THREE_PHASES = """
new transformer.pole phases=3 buses=[mid pole] conns=[delta {0}] kvs=[12.47 {1}] taps=[1 {2}] kvas=[150 150] xhl=2
new line.drop phases=3 bus1=pole bus2=house length=0.03 units=km r1=0.6 x1=0.1 r0=0.6 x0=0.1 c1=0 c0=0
new load.house bus1=house phases=3 conn={0} kv=0.208 kw=15 kvar=3
"""
WYE = THREE_PHASES.format("wye", 0.208, 1)
# Its voltage at the nominal tap is nearer to 2 than to the square root of 3.
OFF_NOMINAL_WYE = THREE_PHASES.format("wye", 0.2288, 0.91)
DELTA = THREE_PHASES.format("delta", 0.208, 1)
METER_ID = 1
SAG_PU = 0.75


@pytest.mark.parametrize(
    ("service", "wiring", "rated_v", "phases"),
    [
        (CENTER_TAP, {"terminals": [[[1, 2]]]}, 240, {1, 2}),
        (WYE, LINE_WIRING, 208, {1, 2, 3}),
        (WYE, None, 208, {1, 2, 3}),
        (OFF_NOMINAL_WYE, LINE_WIRING, 208, {1, 2, 3}),
        pytest.param(
            DELTA,
            LINE_WIRING,
            208,
            {1, 2, 3},
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K542"),
        ),
    ],
    ids=["center_tap", "wye", "symmetric", "off_nominal_wye", "delta"],
)
def test_sag_that_one_voltmeter_shows_is_an_alarm(
    run_gridse, gridse_binary, start_cluster, tmp_path, service, wiring, rated_v, phases
):
    circuit = TRUNK + service + "set voltagebases=[12.47 0.208]\ncalcvoltagebases\n"
    model = import_model(gridse_binary, write_circuit(tmp_path, circuit), tmp_path)
    network, case, house_id = model.network, PhaseCase(run_gridse, tmp_path), model.get_id("house")
    network["data"]["asym_voltage_sensor"] = [
        {"id": sensor_id, "measured_object": model.get_id(name), "u_sigma": 7}
        for sensor_id, name in ((2, "source"), (3, "mid"))
    ]
    network["data"]["asym_power_sensor"] = [
        {"id": sensor_id, "measured_object": model.get_id(name), "measured_terminal_type": kind, "power_sigma": sigma}
        for sensor_id, name, kind, sigma in (
            (4, "Line.trunk", 0, 3e3),
            (5, "Load.mid", 4, 2e3),
            (6, "Load.house", 4, 50),
        )
    ]
    set_exact_readings(network, case.solve_power_flow(network), has_phasors=False)
    readings = {
        component: [{name: sensor[name] for name in ("id", *names)} for sensor in network["data"][component]]
        for component, names in MEASURED_ATTRIBUTES.items()
    }
    component, value = "sym_voltage_sensor", SAG_PU * rated_v
    if wiring:
        leg_count = len(wiring["terminals"][0])
        component, value = "asym_voltage_sensor", [value] * leg_count + [None] * (3 - leg_count)
        network["gridse"]["wiring"][str(METER_ID)] = wiring
    network["data"].setdefault(component, []).append({"id": METER_ID, "measured_object": house_id, "u_sigma": 0.2})
    readings.setdefault(component, []).append({"id": METER_ID, "u_measured": value})
    cluster = start_cluster("--workers", 2, "--period-ms", PERIOD_MS, network=case.write_document("sag.json", network))
    cluster.exchange_json("PUT", "/v1/alarms/settings", json={"delay_ms": 0})

    publish_readings(cluster, readings, ZONE_STATUSES)
    alarms = [alarm for alarm in publish_readings(cluster, readings, ZONE_STATUSES) if alarm["kind"] == "undervoltage"]

    assert list_active(alarms) == {("undervoltage", phase) for phase in phases}
    for alarm in alarms:
        assert (alarm["element_id"], alarm["unconfirmed"]) == (house_id, True)
        assert alarm["value"] == pytest.approx(SAG_PU, abs=0.005)
