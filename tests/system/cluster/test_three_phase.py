"""A per-phase cluster publishes the offline estimate, through every read interface."""

import csv
import json
import re

import numpy as np
import pytest

from imported_models import BASES, FEEDER, import_model, write_circuit
from phase_cases import index_elements, read_document

from .harness import SMALL_PRESET, write_with_tolerances

SNAPSHOT_COUNT = 4
VALUE_NAMES = ("status", "u_pu", "u_angle", "u_sigma_pu")
SUFFIXES = {"line": ("_from", "_to"), "three_winding_transformer": ("_1", "_2", "_3"), "appliance": ("",)}


def list_rows(table):
    return [dict(zip(table, values, strict=True)) for values in zip(*table.values(), strict=True)]


def generate_case(run_gridse, directory, *arguments):
    """Returns the network with fixed tolerances, and the offline estimate of each snapshot."""
    options = ("--three-phase", "--conditions=field", "--switch-every=2", "--snapshots", SNAPSHOT_COUNT)
    run_gridse("generate", *arguments, *options, "--output", directory)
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
