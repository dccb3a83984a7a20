"""Which conductors an estimate calls de-energized. OpenDSS's power flow is the truth."""

import pytest

import opendss_circuits
from imported_models import BASES, FEEDER, import_model, solve_circuit, write_circuit
from phase_cases import PhaseCase, set_exact_readings

OPEN_PHASE = """
new line.fused bus1=head bus2=yard linecode=three length=1 units=km
open line.fused 1 2
"""
DELTA_WYE = """
new transformer.shop buses=[yard shop] conns=[delta wye] kvs=[12.47 0.48] kvas=[300 300] xhl=5
new load.shop bus1=shop kv=0.48 kw=15 kvar=4 model=2
"""
FLOATING_WYE_DELTA = """
new transformer.shop buses=[yard.1.2.3.4 shop] conns=[wye delta] kvs=[12.47 0.48] kvas=[300 300] xhl=5
new load.shop bus1=shop conn=delta kv=0.48 kw=30 kvar=4 model=2
"""
FLOATING_BANK = "".join(
    f"new transformer.unit{phase} phases=1 buses=[yard.{phase}.4 shop.{phase}.{phase % 3 + 1}]"
    " kvs=[7.2 0.48] kvas=[99 99]\n"
    for phase in (1, 2, 3)
)
SINGLE_PHASED_SHOP = {("yard", 2), ("shop", 1), ("shop", 2), ("shop", 3)}
GROUNDED_STAR = """
new load.y bus1=yard.1.2.3.4 kv=12.47 kw=300 model=2
new reactor.star phases=1 bus1=yard.4 r=1 x={reactance_ohm}
"""
LONG_CABLE = """
new line.cable bus1=yard bus2=shop linecode=three length=20 units=km
new load.y bus1=shop kv=12.47 kw={power_kw} model=2
"""
# The addition, and the phases at its buses that are backfed, and those that are dead.
CASES = {
    "delta_wye_transformer": (OPEN_PHASE + DELTA_WYE, {("yard", 2), ("shop", 2), ("shop", 3)}, set()),
    "floating_wye_delta": (OPEN_PHASE + FLOATING_WYE_DELTA, SINGLE_PHASED_SHOP, set()),
    "floating_bank": (
        OPEN_PHASE + FLOATING_BANK + "new load.shop bus1=shop conn=delta kv=0.48 kw=30 model=2\n",
        SINGLE_PHASED_SHOP,
        set(),
    ),
    "delta_load": (OPEN_PHASE + "new load.y bus1=yard conn=delta kv=12.47 kw=9 model=2\n", {("yard", 2)}, set()),
    "floating_star": (OPEN_PHASE + "new load.y bus1=yard.1.2.3.4 kv=12.47 kw=9 model=2\n", {("yard", 2)}, set()),
    "spare_wire": (OPEN_PHASE + "new load.y bus1=yard.1 phases=1 kv=7.2 kw=9\n", {("yard", 2)}, set()),
    "grounded_load": (OPEN_PHASE + "new load.y bus1=yard kv=12.47 kw=300 model=2\n", set(), {("yard", 2)}),
    "star_with_reactor": (OPEN_PHASE + GROUNDED_STAR.format(reactance_ohm=600), {("yard", 2)}, set()),
    "star_with_small_reactor": (OPEN_PHASE + GROUNDED_STAR.format(reactance_ohm=5), set(), {("yard", 2)}),
    "lightly_loaded_cable": (OPEN_PHASE + LONG_CABLE.format(power_kw=1), {("yard", 2), ("shop", 2)}, set()),
    "loaded_cable": (OPEN_PHASE + LONG_CABLE.format(power_kw=100), set(), {("yard", 2), ("shop", 2)}),
    "load_to_neutral": (
        opendss_circuits.FOUR_WIRES
        + """
        new line.fused bus1=n1.1.2.3.4 bus2=yard.1.2.3.4 geometry=pole length=0.01 units=km
        open line.fused 1 2
        new load.y bus1=yard.1.2.3.4 kv=0.416 kw=9 model=2
        new transformer.shop phases=1 buses=[yard.2.4 shop.1] kvs=[0.24 0.12] kvas=[10 10]
        """,
        set(),
        {("yard", 2), ("shop", 1)},
    ),
    "star_point_on_conductor_5": (
        """
        new transformer.yard buses=[head.1.2.3.4 yard] conns=[wye delta] kvs=[12.47 0.48] kvas=[300 300] xhl=5
        new transformer.shop buses=[head.1.2.3.5 shop] conns=[wye delta] kvs=[12.47 0.48] kvas=[300 300] xhl=5
        new load.shop bus1=shop conn=delta kv=0.48 kw=50 kvar=15
        """,
        set(),
        set(),
    ),
}


def estimate_circuit(run_gridse, gridse_binary, directory, addition, voltmeter_buses=()):
    """Returns the estimate, and by bus name and phase its status, magnitude and sigma, and the true magnitude."""
    phase_case, circuit = PhaseCase(run_gridse, directory), write_circuit(directory, FEEDER + addition + BASES)
    model = import_model(gridse_binary, circuit, directory)
    network = phase_case.add_sensors(model.path)
    network["data"]["asym_power_sensor"] = []
    network["data"]["asym_voltage_sensor"] = [
        {"id": index + 1, "measured_object": node["id"], "u_sigma": 1e-3 * node["u_rated"]}
        for index, node in enumerate(map(model.get_element, ["head", "plant", *voltmeter_buses]))
    ]
    truth = phase_case.solve_power_flow(network)
    set_exact_readings(network, truth)
    estimate = phase_case.estimate_network(network, truth)
    phases = {}
    for (bus, phase), (voltage, _) in solve_circuit(circuit).items():
        if bus in ("yard", "shop"):
            node, base = estimate.elements[model.get_id(bus)], model.get_element(bus)["u_rated"] / 3**0.5
            phases[bus, phase] = (
                *(node[key][phase - 1] for key in ("status", "u_pu", "u_sigma_pu")),
                abs(voltage) / base,
            )
    return estimate, phases


@pytest.mark.parametrize("name", CASES)
def test_only_a_conductor_without_voltage_is_deenergized(run_gridse, gridse_binary, tmp_path, name):
    addition, backfed_phases, dead_phases = CASES[name]

    _, phases = estimate_circuit(run_gridse, gridse_binary, tmp_path, addition)

    assert {key for key, (status, *_) in phases.items() if status == "deenergized"} == dead_phases
    assert {key for key, (status, *_) in phases.items() if status == "unobservable"} == backfed_phases
    for key, (_, magnitude, sigma, true_magnitude) in phases.items():
        if key in backfed_phases:
            assert magnitude is None and true_magnitude > 0.05
        else:
            assert abs(magnitude - true_magnitude) < (0.05 if key in dead_phases else 4 * sigma)


def test_backfed_conductor_has_the_magnitude_of_its_voltmeter(run_gridse, gridse_binary, tmp_path):
    estimate, phases = estimate_circuit(run_gridse, gridse_binary, tmp_path, OPEN_PHASE + DELTA_WYE, ["shop"])

    for key in ("shop", 2), ("shop", 3):
        status, magnitude, _, true_magnitude = phases[key]
        assert status == "magnitude_only" and magnitude == pytest.approx(true_magnitude, abs=0.005)
    assert not estimate.is_suspect.any()
