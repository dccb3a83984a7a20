"""Files that power-grid-model and its companion libraries write, with its power flow as the truth."""

import json

import numpy as np
import pytest
from power_grid_model import PowerGridModel
from power_grid_model.utils import json_deserialize, msgpack_serialize
from power_grid_model_io.converters import PgmJsonConverter

from gridse_check.case import CommandError
from small_networks import Feeder, MeteredFeeder, find_element

PHASE_ENTRIES = {"aa": 0.7 + 0.9j, "ba": 0.1 + 0.6j, "bb": 0.9 + 1j, "ca": 0.1 + 0.3j, "cb": 0.2 + 0.5j, "cc": 0.6 + 1j}
NEUTRAL_ENTRIES = {"na": 0.1 + 0.6j, "nb": 0.1 + 0.4j, "nc": 0.1 + 0.2j, "nn": 0.8 + 0.9j}
CAPACITANCE_MATRIX = {"c_aa": 3e-7, "c_ba": -1e-7, "c_bb": 4e-7, "c_ca": -2e-8, "c_cb": -6e-8, "c_cc": 3e-7}


def make_asym_line_network(impedances, capacitances):
    """Return a feeder whose middle line is an untransposed asym_line, and that line."""
    network = Feeder(node_count=4).dataset
    line = network["line"].pop(1)
    line = {key: line[key] for key in ("id", "from_node", "to_node", "from_status", "to_status")}
    line |= capacitances | {"i_n": 100}
    for name, impedance in impedances.items():
        line |= {f"r_{name}": impedance.real, f"x_{name}": impedance.imag}
    return network | {"asym_line": [line]}, line


def make_matrix(entries):
    matrix = np.diag([0, 0, 0, 1]).astype(complex)
    for name, value in entries.items():
        row, column = map("abcn".index, name[-2:])
        matrix[row, column] = matrix[column, row] = value
    return matrix


def compute_positive_sequence(matrix):
    """Return it for an admittance matrix whose neutral is at ground potential."""
    phasors = np.exp(-2j * np.pi / 3 * np.arange(3))
    return phasors.conj() @ matrix[:3, :3] @ phasors / 3


@pytest.mark.parametrize("impedances", [PHASE_ENTRIES, PHASE_ENTRIES | NEUTRAL_ENTRIES])
@pytest.mark.parametrize("capacitances", [CAPACITANCE_MATRIX, {"c0": 1e-7, "c1": 2e-7}])
def test_asym_line_is_its_positive_sequence_and_can_be_switched(case, impedances, capacitances):
    network, line = make_asym_line_network(impedances, capacitances)
    # PGM's own reduction weights the mutual admittances unequally, so it gets the equivalent line.
    impedance = 1 / compute_positive_sequence(np.linalg.inv(make_matrix(impedances)))
    capacitance = capacitances.get("c1") or compute_positive_sequence(make_matrix(capacitances)).real
    equivalent_line = line | {"r1": impedance.real, "x1": impedance.imag, "c1": capacitance, "tan1": 0}
    case.write_files(network | {"asym_line": [], "line": [equivalent_line, *network["line"]]})
    truth = PowerGridModel(json_deserialize((case.directory / "input.json").read_text())).calculate_power_flow()
    voltage, flow = truth["node"][0], truth["line"][0]
    powers = [(load["id"], 4, load["p"], load["q"]) for load in truth["sym_load"][:2]]
    network["sym_voltage_sensor"] = [
        {"id": 900, "measured_object": int(voltage["id"]), "u_measured": voltage["u"], "u_sigma": 10}
    ]
    network["sym_power_sensor"] = [
        {"id": sensor_id, "measured_object": int(element_id), "measured_terminal_type": terminal_type}
        | {"p_measured": p, "q_measured": q, "power_sigma": 1e3}
        for sensor_id, (element_id, terminal_type, p, q) in enumerate(
            [*powers, (line["id"], 0, flow["p_from"], flow["q_from"])], 901
        )
    ]
    case.write_files(network, [{}, {"asym_line": [{"id": line["id"], "to_status": 0, "from_status": 0}]}])
    closed, opened = case.estimate_files("--keep-unlisted-values", "--keep-bad-data", "--converge")
    np.testing.assert_allclose([node["u_pu"] for node in closed.output["node"]], truth["node"]["u_pu"], rtol=1e-8)
    for name in ("p_to", "q_to", "loading"):
        assert closed.output["asym_line"][0][name] == pytest.approx(flow[name], rel=1e-5)
    assert opened.statuses.tolist()[2:] == ["deenergized"] * 2


@pytest.mark.parametrize(
    ("impedances", "capacitances", "message"),
    [
        ({"aa": 1j}, CAPACITANCE_MATRIX, "r_bb: missing"),
        (PHASE_ENTRIES | {"nn": 1j}, CAPACITANCE_MATRIX, "all or none of r_na"),
        (dict.fromkeys(PHASE_ENTRIES, 1j), CAPACITANCE_MATRIX, "invertible"),
        (PHASE_ENTRIES, {"c1": 1e-7}, "both c0 and c1"),
    ],
)
def test_incomplete_asym_line_is_refused(case, impedances, capacitances, message):
    with pytest.raises(CommandError, match=message):
        case.estimate_network(make_asym_line_network(impedances, capacitances)[0])


def save_as_msgpack(path):
    path.write_bytes(msgpack_serialize(json_deserialize(path.read_text()), json.loads(path.read_text())["type"]))


def save_with_io_library(path):
    PgmJsonConverter(destination_file=path).save(json_deserialize(path.read_text()))


def save_like_ds_library(path):
    """Write what Grid.serialize of power-grid-model-ds 1.11 does, which needs a newer Python."""
    data = json.loads(path.read_text())["data"]
    if path.name == "input.json":
        data["transformer"][0] |= {"tap_nom": -128, "feeder_branch_id": -(2**31), "is_feeder": False}
        path.write_text(json.dumps({"version": "1.0", "type": "grid", "data": data | {"asym_line": [], "fault": []}}))


@pytest.mark.parametrize("save_file", [save_as_msgpack, save_with_io_library, save_like_ds_library])
def test_every_serialization_gives_the_same_estimate(case, save_file):
    feeder = MeteredFeeder()
    feeder.add_transformer(feeder.nodes[1], feeder.add_node(400), 4e5)
    update = feeder.simulate_snapshot()
    find_element(update, feeder.voltage_sensors[1])["u_sigma"] = "inf"
    case.write_files(feeder.dataset, [update, update])
    expected_outputs = [estimate.output for estimate in case.estimate_files()]
    save_file(case.directory / "input.json")
    save_file(case.directory / "updates.json")
    assert [estimate.output for estimate in case.estimate_files()] == expected_outputs


@pytest.mark.parametrize("has_later_update", [False, True])
def test_batch_of_the_io_library_may_start_with_the_base_case(case, has_later_update):
    feeder = MeteredFeeder()
    updates = [{}, feeder.simulate_snapshot() if has_later_update else {}]
    case.write_files(feeder.simulate_network(), updates)
    expected_outputs = [estimate.output for estimate in case.estimate_files()]

    (case.directory / "updates.json").write_text(json.dumps(updates))

    assert [estimate.output for estimate in case.estimate_files()] == expected_outputs
