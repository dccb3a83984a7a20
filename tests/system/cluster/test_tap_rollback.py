"""A tap position across a model whose range excludes it."""

import pytest

from gridse_check.network_builder import NetworkBuilder
from gridse_check.reference.dataset import parse_scenarios, write_dataset


# A pair activates a model with that tap range, and an integer sets the position.
@pytest.mark.parametrize(
    ("steps", "expected_position"),
    [
        ([7, (-2, 2)], 7),
        ([7, (-2, 2), (-3, 3), (-9, 9)], 7),
        ([5, (-8, 8), 7, (-2, 2)], 7),
        ([7, (-2, 2), 1], 1),
        ([7, (-2, 2), 0], 0),
        ([7, (-2, 2), 0, (-3, 3)], 0),
        ([7, (-2, 2), (-2, 9)], 7),
    ],
    ids=str,
)
def test_rollback_restores_a_tap_that_a_wrong_range_has_reset(
    start_cluster, run_gridse, tmp_path, steps, expected_position
):
    builder = NetworkBuilder()
    source_node = builder.add_node()
    builder.add_source(source_node)
    builder.add_voltage_sensor(source_node)
    transformer = builder.add_transformer(source_node, builder.add_node(), 1e6, tap_max=9)
    write_dataset(tmp_path / "right.json", builder.dataset)
    cluster = start_cluster("--workers", 2, network=tmp_path / "right.json")

    def change_transformer(request_id, **state):
        change = {"request_id": request_id, "update": {"transformer": [{"id": transformer, **state}]}}
        cluster.exchange_json("POST", "/v1/topology/changes", json=change)

    for index, step in enumerate(steps):
        if isinstance(step, int):
            change_transformer(f"tap-{index}", tap_pos=step)
        else:
            builder.elements[transformer].update(tap_min=step[0], tap_max=step[1])
            write_dataset(tmp_path / "wrong.json", builder.dataset)
            run_gridse("model", "activate", "--cluster", cluster.cluster_file, tmp_path / "wrong.json")
    change_transformer("open", to_status=0)
    run_gridse("model", "rollback", "--cluster", cluster.cluster_file, "--to", 1)

    (network,) = parse_scenarios(cluster.exchange_json("GET", "/v1/topology/latest/network"))
    assert (network["transformer"][0]["tap_pos"], network["transformer"][0]["to_status"]) == (expected_position, 0)
