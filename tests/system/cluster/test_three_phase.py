"""A per-phase cluster publishes the offline estimate, through every read interface."""

import csv
import json
import re

import numpy as np
import pytest

from imported_models import BASES, FEEDER, import_model, write_circuit
from phase_cases import PhaseCase, index_elements, read_document, set_exact_readings

from .harness import SMALL_PRESET, write_with_tolerances

SNAPSHOT_COUNT = 4
VALUE_NAMES = ("status", "u_pu", "u_angle", "u_sigma_pu")
SUFFIXES = {"line": ("_from", "_to"), "three_winding_transformer": ("_1", "_2", "_3"), "appliance": ("",)}


# Its voltages lead those of the sample feeder by 30 degrees. The section "spare" has no supply in the file.
SECOND_SUPPLY = """
new transformer.second phases=3 windings=2 buses=[sourcebus second] conns=[wye wye] kvs=[69 12.47] kvas=[9000 9000]
new load.second bus1=second phases=3 kv=12.47 kw=500 kvar=100
new line.tie bus1=second bus2=fork linecode=three length=1 units=km
new line.spare phases=1 bus1=fork.3 bus2=spare.3 linecode=one length=1 units=km
new load.spare bus1=spare.3 phases=1 kv=7.2 kw=100 kvar=30
"""
SWITCHED_ELEMENTS = ("Line.tie", "Line.spare", "Line.main", "Transformer.reg_b")
# The open ones of SWITCHED_ELEMENTS in each snapshot.
OPEN_ELEMENTS = [
    {"Line.tie"},
    {"Line.main"},
    {"Line.tie", "Line.spare", "Transformer.reg_b"},
    {"Line.tie", "Line.spare"},
]


def list_rows(table):
    return [dict(zip(table, values, strict=True)) for values in zip(*table.values(), strict=True)]


def generate_case(run_gridse, directory, *arguments):
    options = ("--three-phase", "--conditions=field", "--switch-every=2", "--snapshots", SNAPSHOT_COUNT)
    run_gridse("generate", *arguments, *options, "--output", directory)
    return estimate_with_fixed_tolerances(run_gridse, directory)


def estimate_with_fixed_tolerances(run_gridse, directory):
    """Returns the network with fixed tolerances, and the offline estimate of each snapshot."""
    output = directory / "estimate.json"
    run_gridse("estimate", directory / "input.json", "--output", output)
    tolerances = json.loads(output.read_text())["gridse"]["snapshots"][0]["tolerances"]
    network = write_with_tolerances(directory / "input.json", tolerances, directory / "fixed.json")
    run_gridse("estimate", network, "--updates", directory / "updates.json", "--output", output)
    return network, read_document(output)


def replay_case(run_gridse, cluster, network, *arguments):
    """Returns the snapshot IDs and the summary."""
    directory = network.parent
    files = (network, "--updates", directory / "updates.json", "--truth", directory / "truth.json")
    output = run_gridse(
        "replay", "--cluster", cluster.cluster_file, *files, "--summary", directory / "summary.json", *arguments
    ).stdout
    snapshot_ids = re.findall(r"snapshot (\d+) +hit", output)
    assert len(snapshot_ids) == SNAPSHOT_COUNT, output
    return snapshot_ids, json.loads((directory / "summary.json").read_text())


def check_voltages(estimate, scenario):
    nodes = {node["id"]: node for node in scenario["node"]}
    rows = list_rows(estimate["phases"])
    assert [(row["bus_id"], row["phase"]) for row in rows] == [
        (node_id, phase + 1) for node_id in sorted(nodes) for phase in range(3) if nodes[node_id]["status"][phase]
    ]
    for row in rows:
        expected = {name: nodes[row["bus_id"]][name][row["phase"] - 1] for name in (*VALUE_NAMES, "u_line_pu")}
        assert {name: row[name] for name in expected} == pytest.approx(expected, abs=1e-14)
    assert estimate["buses"]["id"] == sorted(nodes)
    for row in list_rows(estimate["buses"]):
        magnitudes = np.array(nodes[row["id"]]["u_pu"], dtype=float)
        expected = np.nanmin(magnitudes), np.nanmean(magnitudes), np.nanmax(magnitudes)
        assert (row["u_min_pu"], row["u_pu"], row["u_max_pu"]) == pytest.approx(expected, abs=1e-14)
        assert magnitudes[[row["min_phase"] - 1, row["max_phase"] - 1]] == pytest.approx(expected[::2], abs=1e-14)


def check_flows(flows, scenario):
    elements = index_elements(scenario)
    branches = [*list_rows(flows["branches"]), *list_rows(flows["three_winding_transformers"])]
    assert sorted(row["id"] for row in branches) == sorted(key for key, value in elements.items() if "loading" in value)
    for row in branches:
        assert row["loading"] == pytest.approx(elements[row["id"]]["loading"], rel=1e-3, abs=1e-5), row
    for row in list_rows(flows["appliances"]):
        expected = np.nansum(np.array(elements[row["id"]]["p"], dtype=float))
        assert row["p"] == pytest.approx(expected, rel=1e-5, abs=1), row
    rows = list_rows(flows["phases"])
    assert {row["id"] for row in rows} >= {row["id"] for row in branches if row["energized"]}
    for row in rows:
        element = elements[row["id"]]
        suffixes = next(suffixes for suffixes in SUFFIXES.values() if f"p{suffixes[0]}" in element)
        for name in "pqi" if row["phase"] <= 3 else "":
            expected = element[name + suffixes[row["terminal"] - 1]][row["phase"] - 1]
            assert row[name] == pytest.approx(expected, rel=1e-5, abs=0.01 if name == "i" else 1), row


@pytest.mark.parametrize(("source", "wire_format"), [("preset", "binary"), ("feeder", "json")])
def test_cluster_equals_the_offline_estimate(run_gridse, gridse_binary, start_cluster, tmp_path, source, wire_format):
    arguments = SMALL_PRESET
    if source == "feeder":
        arguments = "--network", import_model(gridse_binary, write_circuit(tmp_path, FEEDER + BASES), tmp_path).path
    network, offline = generate_case(run_gridse, tmp_path / "case", *arguments)
    cluster = start_cluster(network=network)
    formats = ("--frames", wire_format, "--estimates", wire_format)
    snapshot_ids, summary = replay_case(run_gridse, cluster, network, *formats)
    assert 0 < summary["rms_error_pu"] < 2 * summary["rms_sigma_pu"] < 0.02
    for snapshot_id, scenario in zip(snapshot_ids, offline["data"], strict=True):
        path = f"/v1/estimates/{snapshot_id}"
        check_voltages(cluster.exchange_json("GET", path), scenario)
        check_flows(cluster.exchange_json("GET", f"{path}/flows"), scenario)
        assert cluster.exchange_json("GET", f"{path}/audit")["confirmed"]


def test_switching_transfers_and_deenergizes_phases(run_gridse, gridse_binary, start_cluster, tmp_path):
    model = import_model(gridse_binary, write_circuit(tmp_path, FEEDER + SECOND_SUPPLY + BASES), tmp_path)
    case = PhaseCase(run_gridse, tmp_path)
    network = case.add_sensors(model.path)
    components = {element["id"]: name for name, elements in network["data"].items() for element in elements}
    truths, scenarios = [], []
    for open_names in OPEN_ELEMENTS:
        scenario = {}
        for name in SWITCHED_ELEMENTS:
            change = {"id": model.get_id(name), "to_status": int(name not in open_names)}
            index_elements(network["data"])[change["id"]].update(change)
            scenario.setdefault(components[change["id"]], []).append(change)
        truths.append(case.solve_power_flow(network))
        set_exact_readings(network, truths[-1])
        for name in ("asym_voltage_sensor", "asym_power_sensor"):
            scenario[name] = [
                {key: value for key, value in sensor.items() if key == "id" or key.endswith("_measured")}
                for sensor in network["data"][name]
            ]
        scenarios.append(scenario)
    header = {"version": "1.0", "is_batch": True, "attributes": {}}
    updates = case.write_document("updates.json", header | {"type": "update", "data": scenarios})
    case.write_document("truth.json", header | {"type": "asym_output", "data": truths})
    (estimate,) = case.estimate_files(truths[-1:], case.write_document("input.json", network))
    fixed = write_with_tolerances(tmp_path / "input.json", estimate.report["tolerances"], tmp_path / "fixed.json")
    estimates = case.estimate_files(truths, fixed, "--updates", updates)
    spare_statuses = [estimate.elements[model.get_id("spare")]["status"][2] for estimate in estimates]
    assert spare_statuses == ["estimated", "estimated", "deenergized", "deenergized"]
    fork, true_fork = estimates[2].elements[model.get_id("fork")], estimates[2].true_elements[model.get_id("fork")]
    assert fork["status"] == ["estimated", "magnitude_only", "estimated"]
    assert fork["u_pu"][1] == pytest.approx(true_fork["u_pu"][1], abs=1e-4)
    assert max(np.nanmax(abs(estimates[index].phasors - estimates[index].true_phasors)) for index in (0, 1, 3)) < 1e-4
    assert not any(estimate.count_misleading_values() for estimate in estimates)

    cluster = start_cluster(network=fixed)
    snapshot_ids, _ = replay_case(run_gridse, cluster, fixed, "--allow-unobservable")
    for snapshot_id, estimate in zip(snapshot_ids, estimates, strict=True):
        check_voltages(cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}"), estimate.output)


def read_with_zero_sequence(network_file):
    network = read_document(network_file)
    for line in network["data"]["line"]:
        line |= {"r0": 3 * line["r1"], "x0": 3 * line["x1"], "c0": line["c1"], "tan0": 0}
    for shunt in network["data"].get("shunt", []):
        shunt |= {"g0": shunt["g1"], "b0": shunt["b1"]}
    return network


def test_symmetric_sensors_give_the_offline_estimate(run_gridse, start_cluster, tmp_path):
    run_gridse("generate", *SMALL_PRESET, "--snapshots", SNAPSHOT_COUNT, "--output", tmp_path)
    network = read_with_zero_sequence(tmp_path / "input.json")
    network["gridse"]["three_phase"] = True
    (tmp_path / "input.json").write_text(json.dumps(network))
    fixed, offline = estimate_with_fixed_tolerances(run_gridse, tmp_path)
    cluster = start_cluster(network=fixed)
    arguments = "--cluster", cluster.cluster_file, fixed, "--updates", tmp_path / "updates.json", "--allow-unobservable"
    snapshot_ids = re.findall(r"snapshot (\d+) +hit", run_gridse("replay", *arguments).stdout)
    sensor_ids = {sensor["id"] for name, rows in network["data"].items() if name.endswith("_sensor") for sensor in rows}
    for snapshot_id, scenario in zip(snapshot_ids, offline["data"], strict=True):
        check_voltages(cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}"), scenario)
        assert set(cluster.exchange_json("GET", f"/v1/estimates/{snapshot_id}/inputs")["readings"]["id"]) == sensor_ids


def test_option_is_stored_and_a_later_model_must_state_the_mode(run_gridse, start_cluster, network_file, tmp_path):
    network = read_with_zero_sequence(network_file)
    (tmp_path / "input.json").write_text(json.dumps(network))
    cluster = start_cluster("--three-phase", network=tmp_path / "input.json")
    cluster.publish_snapshots(1, "--allow-unobservable")
    per_phase_id = cluster.read_estimate("latest").json()["snapshot_id"]

    response = cluster.send_request("POST", "/v1/models?request_id=unstated", json=network)
    assert response.status_code == 400 and "gridse.three_phase: missing" in response.text
    network["gridse"]["three_phase"] = False
    cluster.exchange_json("POST", "/v1/models?request_id=balanced", json=network)
    cluster.publish_snapshots(2)
    assert "phases" not in cluster.read_estimate("latest").json()
    assert "phases" in cluster.read_estimate(per_phase_id).json()
    bus_id = cluster.read_estimate("latest").json()["buses"]["id"][0]
    history = cluster.exchange_json("GET", f"/v1/buses/{bus_id}/history")
    assert set(history["phases"]["snapshot_id"]) == {per_phase_id}

    export = "export", "--cluster", cluster.cluster_file, "--from", per_phase_id, "--output=-"
    text = run_gridse(*export, "--to", per_phase_id, "--table=phases", "--bus", bus_id).stdout
    assert [float(row["u_pu"]) for row in csv.DictReader(text.splitlines())] == history["phases"]["u_pu"]
    process = run_gridse(*export, check=False)
    assert process.returncode == 2 and "has other columns" in process.stderr


def test_only_buses_behind_a_delta_winding_are_ungrounded(run_gridse, gridse_binary, start_cluster, tmp_path):
    delta = """
new transformer.dd phases=3 windings=2 buses=[plant mill] conns=[delta delta] kvs=[12.47 0.48] kvas=[500 500] xhl=4
new line.shop bus1=mill bus2=shop linecode=three length=0.01 units=km
new load.shop bus1=shop phases=3 conn=delta kv=0.48 kw=100 kvar=40
new transformer.dy phases=3 windings=2 buses=[shop office] conns=[delta wye] kvs=[0.48 0.208] kvas=[50 50] xhl=4
new load.office bus1=office phases=3 kv=0.208 kw=10 kvar=4
"""
    model = import_model(gridse_binary, write_circuit(tmp_path, FEEDER + delta + BASES), tmp_path)
    run_gridse("generate", "--network", model.path, "--snapshots", SNAPSHOT_COUNT, "--output", tmp_path / "case")
    cluster = start_cluster(network=tmp_path / "case/input.json")
    snapshot_ids, _ = replay_case(run_gridse, cluster, tmp_path / "case/input.json")
    estimate = cluster.exchange_json("GET", f"/v1/estimates/{snapshot_ids[-1]}")
    ungrounded_ids = {row["id"] for row in list_rows(estimate["buses"]) if row["ungrounded"]}
    assert ungrounded_ids == {model.get_id("mill"), model.get_id("shop")}
    truth = index_elements(read_document(tmp_path / "case/truth.json")["data"][-1])[model.get_id("shop")]
    phasors = truth["u_pu"] * np.exp(1j * np.array(truth["u_angle"]))
    magnitudes = [row["u_line_pu"] for row in list_rows(estimate["phases"]) if row["bus_id"] == model.get_id("shop")]
    assert magnitudes == pytest.approx(abs(phasors - np.roll(phasors, -1)) / 3**0.5, abs=5e-3)


def test_filters_zones_history_and_csv_have_the_same_phases(run_gridse, start_cluster, tmp_path):
    network, offline = generate_case(run_gridse, tmp_path / "case", *SMALL_PRESET)
    cluster = start_cluster(network=network)
    snapshot_ids, _ = replay_case(run_gridse, cluster, network)
    path = f"/v1/estimates/{snapshot_ids[-1]}"
    estimate = cluster.exchange_json("GET", path)
    rows = {(row["bus_id"], row["phase"]): row for row in list_rows(estimate["phases"])}

    holder_counts = dict.fromkeys(rows, 0)
    for zone in estimate["zones"]:
        for row in list_rows(cluster.exchange_json("GET", f"{path}/zones/{zone['id']}")["phases"]):
            key = row["bus_id"], row["phase"]
            assert [row[name] for name in VALUE_NAMES] == [rows[key][name] for name in VALUE_NAMES]
            holder_counts[key] += 1
    assert min(holder_counts.values()) == 1
    bus_id, _ = max(holder_counts, key=holder_counts.get)
    assert holder_counts[bus_id, 1] > 1

    expected = [row for row in rows.values() if row["bus_id"] == bus_id]
    assert list_rows(cluster.exchange_json("GET", f"{path}?bus={bus_id}")["phases"]) == expected
    text = cluster.send_request("GET", f"{path}?bus={bus_id}&table=phases", headers={"Accept": "text/csv"}).text
    assert [float(row["u_pu"]) for row in csv.DictReader(text.splitlines())] == [row["u_pu"] for row in expected]

    history = cluster.exchange_json("GET", f"/v1/buses/{bus_id}/history?from={snapshot_ids[0]}&to={snapshot_ids[-1]}")
    magnitudes = [index_elements(scenario)[bus_id]["u_pu"] for scenario in offline["data"]]
    assert history["history"]["u_min_pu"] == pytest.approx(np.min(magnitudes, axis=1), abs=1e-14)
    assert history["phases"]["u_pu"] == pytest.approx(np.ravel(magnitudes), abs=1e-14)

    rejected = cluster.exchange_json("GET", f"{path}/sensors")["rejected"]
    expected = offline["gridse"]["snapshots"][-1]["rejected_sensors"]
    assert {(row["id"], row["phase"]) for row in rejected} == {(row["id"], row["phase"]) for row in expected} != set()
