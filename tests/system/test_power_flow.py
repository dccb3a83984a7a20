"""`gridse power-flow` against power-grid-model's power flow, balanced and per phase."""

import itertools
import json

import numpy as np
import pytest
from power_grid_model import PowerGridModel
from power_grid_model.utils import json_deserialize

from pgm_networks import DELTA, make_network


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
