"""Switching can make a network denser than the limit that applies to its file."""

import itertools

import pytest

from gridse_check.reference.dataset import write_dataset
from test_network_shapes import build_network

NODE_COUNT = 150


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a model's file is checked")
def test_status_names_a_mesh_that_switching_has_made_too_dense(start_cluster, tmp_path):
    chain = list(itertools.pairwise(range(NODE_COUNT)))
    other_edges = [edge for edge in itertools.combinations(range(NODE_COUNT), 2) if edge[1] - edge[0] > 1]
    dataset = build_network(chain + other_edges).dataset
    ties = dataset["line"][len(chain) :]
    for tie in ties:
        tie["from_status"] = 0
    write_dataset(tmp_path / "input.json", dataset)
    cluster = start_cluster("--workers", "2", network=tmp_path / "input.json")

    update = {"line": [{"id": int(tie["id"]), "from_status": 1} for tie in ties]}
    change = cluster.exchange_json("POST", "/v1/topology/changes", json={"request_id": "close", "update": update})
    cluster.exchange_json("GET", f"/v1/estimates/{change['effective_snapshot_id']}?wait_ms=20000")

    assert "too densely meshed" in cluster.send_request("GET", "/v1/status").text
