"""A converter that numbers elements by position shifts every ID when a bus is added."""

import json
import tarfile
from http import HTTPStatus

import pytest

from gridse_check.reference.dataset import parse_scenarios

from .broker import write_broker_config
from .release_fixture import FIXTURE_DIRECTORY, run_cluster

LINE_COUNT = 12


def write_network(path, bus_count, has_names):
    """Write a chain whose lines are numbered after its buses. Return the ID of each line."""
    line_ids = [bus_count + index for index in range(bus_count - 1)]
    parameters = {"from_status": 1, "to_status": 1, "r1": 0.1, "x1": 0.1, "c1": 0, "tan1": 0}
    data = {
        "node": [{"id": index, "u_rated": 10e3} for index in range(bus_count)],
        "line": [
            {"id": line_id, "from_node": index, "to_node": index + 1} | parameters
            for index, line_id in enumerate(line_ids)
        ],
        "source": [{"id": 2 * bus_count, "node": 0, "status": 1, "u_ref": 1}],
    }
    names = {line_id: f"Line {index}" for index, line_id in enumerate(line_ids) if has_names}
    document = {"version": "1.0", "type": "input", "is_batch": False, "attributes": {}, "data": data}
    path.write_text(json.dumps(document | {"gridse": {"names": names}}))
    return line_ids


def test_open_point_follows_a_named_line_and_is_refused_without_names(start_cluster, run_gridse, tmp_path):
    old_ids = write_network(tmp_path / "old.json", LINE_COUNT + 1, has_names=True)
    new_ids = write_network(tmp_path / "new.json", LINE_COUNT + 2, has_names=True)
    write_network(tmp_path / "unnamed.json", LINE_COUNT + 2, has_names=False)
    cluster = start_cluster("--workers", 2, network=tmp_path / "old.json")
    change = {"request_id": "open", "update": {"line": [{"id": old_ids[9], "from_status": 0}]}}
    cluster.exchange_json("POST", "/v1/topology/changes", json=change)

    def list_open_line_ids():
        return [line["id"] for line in cluster.exchange_json("GET", "/v1/topology/latest/states")["update"]["line"]]

    access = ("--cluster", cluster.cluster_file)
    refusal = run_gridse("model", "activate", *access, tmp_path / "unnamed.json", check=False)
    assert refusal.returncode != 0
    assert f'the active line {old_ids[9]} ("Line 9")' in refusal.stderr
    assert "elements have another ID" in run_gridse("model", "activate", *access, tmp_path / "new.json").stdout
    assert list_open_line_ids() == [new_ids[9]]
    run_gridse("model", "rollback", *access)
    assert list_open_line_ids() == [old_ids[9]]


def test_rollback_gives_an_ambiguous_line_no_outdated_state(start_cluster, run_gridse, tmp_path):
    old_id = write_network(tmp_path / "old.json", LINE_COUNT + 1, has_names=False)[9]
    new_id = 100
    document = json.loads((tmp_path / "old.json").read_text())
    document["data"]["line"][9].update(id=new_id, from_status=0)
    (tmp_path / "new.json").write_text(json.dumps(document))
    cluster = start_cluster("--workers", 2, network=tmp_path / "old.json")
    access = ("--cluster", cluster.cluster_file)

    def set_status(line_id, status):
        change = {"request_id": f"{line_id}-{status}", "update": {"line": [{"id": line_id, "from_status": status}]}}
        cluster.exchange_json("POST", "/v1/topology/changes", json=change)

    set_status(old_id, 0)
    run_gridse("model", "activate", *access, tmp_path / "new.json")
    set_status(new_id, 1)
    refusal = run_gridse("model", "rollback", *access, check=False)
    assert f"the active line {new_id} and the new line {old_id}" in refusal.stderr
    set_status(new_id, 0)
    run_gridse("model", "rollback", *access)
    states = cluster.exchange_json("GET", "/v1/topology/latest/states")["update"]
    assert states == {"line": [{"id": old_id, "from_status": 0, "to_status": 1}]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K320: the activations of 0.4.0 have no stored mapping")
def test_change_can_name_a_model_that_an_earlier_release_has_replaced(gridse_binary, tmp_path):
    with tarfile.open(FIXTURE_DIRECTORY / "0.4.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    (dataset,) = parse_scenarios(json.loads((tmp_path / "input.json").read_text()))
    update = {"line": [{"id": dataset["line"][0]["id"], "from_status": 0}]}
    with run_cluster(gridse_binary, tmp_path) as cluster:
        change = {"request_id": "open", "model_version": 1, "update": update}
        response = cluster.send_until_available("POST", "/v1/topology/changes", json=change)
        assert response.status_code == HTTPStatus.OK, response.text


def test_rerouted_line_without_labels_leaves_the_other_ids_valid(start_cluster, run_gridse, tmp_path):
    line_ids = write_network(tmp_path / "old.json", LINE_COUNT + 1, has_names=False)
    document = json.loads((tmp_path / "old.json").read_text())
    document["data"]["line"][-1].update(from_node=LINE_COUNT, to_node=0)
    (tmp_path / "new.json").write_text(json.dumps(document))
    cluster = start_cluster("--workers", 2, network=tmp_path / "old.json")
    run_gridse("model", "activate", "--cluster", cluster.cluster_file, tmp_path / "new.json")
    change = {"request_id": "open", "update": {"line": [{"id": line_ids[3], "from_status": 0}]}}
    response = cluster.send_until_available("POST", "/v1/topology/changes", json=change)
    assert response.status_code == HTTPStatus.OK, response.text


def test_replayer_switches_a_renumbered_line(start_cluster, run_gridse, tmp_path):
    write_network(tmp_path / "old.json", LINE_COUNT + 1, has_names=True)
    line_id = write_network(tmp_path / "new.json", LINE_COUNT + 2, has_names=True)[9]
    data = [{"line": [{"id": line_id, "from_status": 0}]}]
    updates = {"version": "1.0", "type": "update", "is_batch": True, "attributes": {}, "data": data}
    (tmp_path / "updates.json").write_text(json.dumps(updates))
    cluster = start_cluster("--workers", 2, network=tmp_path / "old.json")
    access = ("--cluster", cluster.cluster_file)
    run_gridse("model", "activate", *access, tmp_path / "new.json")
    replay = run_gridse("replay", *access, tmp_path / "new.json", "--updates", tmp_path / "updates.json")
    states = cluster.exchange_json("GET", "/v1/topology/latest/states")["update"]
    assert [line["id"] for line in states.get("line", [])] == [line_id], replay.stderr


def test_replayer_accepts_a_model_without_a_line_that_was_switched_before(start_cluster, run_gridse, tmp_path):
    line_id = write_network(tmp_path / "old.json", LINE_COUNT + 1, has_names=True)[-1]
    write_network(tmp_path / "new.json", LINE_COUNT - 1, has_names=True)
    updates = {"version": "1.0", "type": "update", "is_batch": True, "attributes": {}, "data": [{}]}
    (tmp_path / "updates.json").write_text(json.dumps(updates))
    cluster = start_cluster("--workers", 2, network=tmp_path / "old.json")
    change = {"request_id": "open", "update": {"line": [{"id": line_id, "from_status": 0}]}}
    cluster.exchange_json("POST", "/v1/topology/changes", json=change)
    access = ("--cluster", cluster.cluster_file)
    replay = ("replay", *access, tmp_path / "new.json", "--updates", tmp_path / "updates.json")
    assert "does not fit the replayed network" in run_gridse(*replay, check=False).stderr

    run_gridse("model", "activate", *access, tmp_path / "new.json")

    assert "does not fit" not in run_gridse(*replay).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K635: only the active point map's model is known")
def test_earlier_point_map_is_refused_after_a_renumbering(start_cluster, broker, run_gridse, tmp_path):
    old_id = write_network(tmp_path / "old.json", LINE_COUNT + 1, has_names=True)[9]
    new_id = write_network(tmp_path / "new.json", LINE_COUNT + 2, has_names=True)[9]
    config_file = write_broker_config(tmp_path, broker.port)

    def write_point_map(topic, line_id):
        (tmp_path / "points.csv").write_text(f"address,sensor,unit\nmeters/{topic}#position,{line_id},from_status\n")

    write_point_map("initial", old_id)
    cluster = start_cluster("--workers", 2, "--telemetry", config_file, network=tmp_path / "old.json")
    access = ("--cluster", cluster.cluster_file)
    write_point_map("breaker", old_id)
    run_gridse("points", "activate", *access, config_file)
    run_gridse("model", "activate", *access, tmp_path / "new.json")
    write_point_map("breaker", new_id)
    run_gridse("points", "activate", *access, config_file)
    write_point_map("breaker", old_id)
    refusal = run_gridse("points", "activate", *access, config_file, "--dry-run", check=False)
    assert "a later model has renumbered" in refusal.stderr
