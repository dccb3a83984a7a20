"""`gridse power-flow` against power-grid-model's power flow, balanced and per phase."""

import itertools
import json

import numpy as np
import pytest
from power_grid_model import PowerGridModel
from power_grid_model.utils import json_deserialize

CLOSED = {"from_status": 1, "to_status": 1}
LINE = {"r1": 0.4, "x1": 0.3, "c1": 3e-7, "tan1": 0.01, "r0": 1.3, "x0": 1.1, "c0": 2e-7, "tan0": 0.02, "i_n": 300}
TAP = {"tap_side": 0, "tap_pos": 2, "tap_min": -4, "tap_max": 4, "tap_nom": 0, "tap_size": 250}
WYE, GROUNDED_WYE, DELTA, ZIGZAG, GROUNDED_ZIGZAG = range(5)


def make_network(winding_from=DELTA, winding_to=GROUNDED_WYE, clock=5, **transformer):
    """A mesh with links, an open end, a de-energized node, and a transformer with the given windings."""
    pattern = {"aa": 1, "bb": 1, "cc": 1, "nn": 1.2} | dict.fromkeys(("ba", "ca", "cb", "na", "nb", "nc"), 0.4)
    wires = {
        f"{part}_{pair}": value * scale for part, scale in (("r", 0.3), ("x", 1)) for pair, value in pattern.items()
    }
    nameplate = {"u1": 20e3, "u2": 10.2e3, "sn": 5e6, "uk": 0.08, "pk": 4e4, "i0": 0.004, "p0": 5e3} | TAP | CLOSED
    windings = {"winding_from": winding_from, "winding_to": winding_to, "clock": clock}
    grounding = {"r_grounding_from": 2, "x_grounding_from": 3, "r_grounding_to": 1, "x_grounding_to": 0.5}
    sides = {
        f"{key}{side}": value
        for side, node, u, sn, winding in ((1, 2, 20e3, 4e6, 1), (2, 8, 10e3, 3e6, 1), (3, 9, 400, 1e6, 2))
        for key, value in {"node_": node, "status_": 1, "u": u, "sn_": sn, "winding_": winding}.items()
    }
    pairs = {"uk_12": 0.09, "uk_13": 0.06, "uk_23": 0.05, "pk_12": 2e4, "pk_13": 8e3, "pk_23": 7e3}
    core = {"i0": 0.003, "p0": 3e3, "clock_12": 0, "clock_13": 11}

    def make_load(load_id, node, load_type, powers):
        specified = {"p_specified": powers, "q_specified": (0.3 * np.array(powers)).tolist()}
        return {"id": load_id, "node": node, "status": 1, "type": load_type} | specified

    return {
        "node": [{"id": node, "u_rated": u} for node, u in enumerate([20e3] * 5 + [10e3] * 3 + [400, 20e3], 1)],
        "line": [
            {"id": 20, "from_node": 1, "to_node": 2} | CLOSED | LINE,
            {"id": 21, "from_node": 1, "to_node": 3} | CLOSED | LINE,
            {"id": 22, "from_node": 6, "to_node": 7} | CLOSED | LINE,
            {"id": 23, "from_node": 3, "to_node": 10} | CLOSED | LINE | {"to_status": 0},
        ],
        "asym_line": [{"id": 24, "from_node": 2, "to_node": 4, "c0": 1e-8, "c1": 2e-8, "i_n": 200} | CLOSED | wires],
        "link": [
            {"id": link_id, "from_node": first, "to_node": second} | CLOSED
            for link_id, first, second in ((25, 3, 4), (26, 4, 5), (27, 5, 3))
        ],
        "transformer": [{"id": 30, "from_node": 5, "to_node": 6} | nameplate | windings | grounding | transformer],
        "three_winding_transformer": [{"id": 31} | sides | pairs | core | TAP],
        "source": [{"id": 40, "node": 1, "status": 1, "u_ref": 1.03, "u_ref_angle": 0.2, "sk": 4e8, "z01_ratio": 2}],
        "shunt": [
            {"id": shunt_id, "node": node, "status": 1, "g1": 1e-5, "b1": 2e-3, "g0": g0, "b0": 1e-3}
            for shunt_id, node, g0 in ((41, 7, 0.2), (42, 9, 1))
        ],
        "sym_load": [make_load(50, 7, 0, 9e5), make_load(51, 9, 1, 2e5), make_load(52, 10, 0, 1e5)],
        "asym_load": [
            make_load(53, 7, 2, [1e5, 2e5, 5e4]),
            make_load(54, 8, 0, [4e5, 1e5, 0]),
            make_load(55, 4, 1, [0, 3e5, 9e5]),
        ],
        "sym_gen": [make_load(56, 3, 2, 4e5) | {"status": 0}],
        "asym_gen": [make_load(57, 2, 0, [3e5, 0, 1e5])],
    }


def write_network(directory, data):
    path = directory / "network.json"
    path.write_text(json.dumps({"version": "1.0", "type": "input", "is_batch": False, "attributes": {}, "data": data}))
    return path


def assert_equal_to_reference(run_gridse, directory, data, is_three_phase):
    path, output = write_network(directory, data), directory / "output.json"
    run_gridse("power-flow", path, "--output", output, *["--three-phase"] * is_three_phase)
    actual = json_deserialize(output.read_text())
    model = PowerGridModel(json_deserialize(path.read_text()))
    expected = model.calculate_power_flow(symmetric=not is_three_phase, error_tolerance=1e-8, max_iterations=50)
    assert actual.keys() == expected.keys()
    phasors = [result["node"]["u_pu"] * np.exp(1j * result["node"]["u_angle"]) for result in (actual, expected)]
    assert abs(phasors[0] - phasors[1]).max() < 1e-7
    for component, elements in expected.items():
        for name in set(elements.dtype.names) - {"u_angle"}:
            # The reference's links have a finite admittance, whose rounding errors are some W.
            tolerance = 10 if name[0] in "pqs" and name != "pf" else 1e-3
            np.testing.assert_allclose(
                actual[component][name], elements[name], 1e-6, tolerance, err_msg=f"{component} {name}"
            )


@pytest.mark.parametrize("is_three_phase", [False, True])
@pytest.mark.parametrize("transformer", [{}, {"to_status": 0}, {"from_status": 0}, {"i0_zero_sequence": 0.8}])
def test_every_output_equals_power_grid_model(run_gridse, tmp_path, is_three_phase, transformer):
    assert_equal_to_reference(run_gridse, tmp_path, make_network(**transformer), is_three_phase)


def test_every_pair_of_windings_equals_power_grid_model(run_gridse, tmp_path):
    for windings in itertools.product(range(5), repeat=2):
        is_odd = (windings[0] < DELTA) != (windings[1] < DELTA)
        for clock in (1, 11) if is_odd else (0, 4, 6):
            assert_equal_to_reference(run_gridse, tmp_path, make_network(*windings, clock), is_three_phase=True)


@pytest.mark.parametrize(
    ("component", "changes", "exit_code", "message"),
    [
        ("line", {"r0": None}, 2, "line 20: r0, x0 or c0: missing"),
        ("line", {"r0": 0, "x0": 0}, 2, "line 20: its impedance is zero"),
        ("shunt", {"b0": None}, 2, "shunt 41: g0 or b0: missing"),
        ("sym_load", {"p_specified": None}, 2, "sym_load 50: p_specified: missing"),
        ("sym_load", {"p_specified": 1e9}, 1, "did not converge"),
    ],
)
def test_network_without_a_solution_gets_an_error(run_gridse, tmp_path, component, changes, exit_code, message):
    data = make_network()
    data[component][0] |= changes
    output = tmp_path / "output.json"
    process = run_gridse("power-flow", write_network(tmp_path, data), "--three-phase", "--output", output, check=False)
    assert process.returncode == exit_code and message in process.stderr and not output.exists()
