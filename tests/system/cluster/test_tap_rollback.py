"""A tap position across a model whose range excludes it."""

import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import parse_scenarios, write_dataset


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rollback keeps the position that the activation set")
def test_rollback_restores_a_tap_that_a_wrong_range_has_reset(start_cluster, run_gridse, tmp_path):
    builder = NetworkBuilder()
    source_node = builder.add_node()
    builder.add_source(source_node)
    builder.add_voltage_sensor(source_node)
    transformer = builder.add_transformer(source_node, builder.add_node(), 1e6, tap_max=9)
    write_dataset(tmp_path / "right.json", builder.dataset)
    builder.elements[transformer]["tap_max"] = 2
    write_dataset(tmp_path / "wrong.json", builder.dataset)
    cluster = start_cluster("--workers", 2, network=tmp_path / "right.json")
    change = {"request_id": "tap", "update": {"transformer": [{"id": transformer, "tap_pos": 7}]}}
    cluster.exchange_json("POST", "/v1/topology/changes", json=change)

    run_gridse("model", "activate", "--cluster", cluster.cluster_file, tmp_path / "wrong.json")
    run_gridse("model", "rollback", "--cluster", cluster.cluster_file)

    (network,) = parse_scenarios(cluster.exchange_json("GET", "/v1/topology/latest/network"))
    assert network["transformer"][0]["tap_pos"] == 7
