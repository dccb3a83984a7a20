"""A closed tie may carry no current."""

import pytest

from small_networks import Feeder


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a zero current in a tie counts as an outage")
def test_closed_tie_without_current_makes_no_zone_suspect(case):
    grid = Feeder(node_count=70)
    grid.add_voltage_sensor(grid.nodes[0])
    end = grid.nodes[0]
    for _ in grid.lines:
        grid.add_line(end, end := grid.add_node())
        grid.add_load(end)
    for load in grid.dataset["sym_load"]:
        load.update(p_specified=2e4, q_specified=6e3)
    tie = grid.add_line(grid.nodes[-1], end, 0.1, to_status=0)
    grid.add_power_sensor(tie, 1e4)
    case.write_files(grid.dataset, [grid.simulate_snapshot({"line": [{"id": tie, "to_status": 1}]})])

    assert case.estimate_files()[0].suspect_zones == []
