"""A closed tie may carry no current."""

from small_networks import Feeder


class TiedFeeders(Feeder):
    """Two equal feeders without load meters. Their tie is open in the network file."""

    def __init__(self):
        super().__init__(node_count=70)
        self.add_voltage_sensor(self.nodes[0])
        end = self.nodes[0]
        for _ in self.lines:
            self.add_line(end, end := self.add_node())
            self.add_load(end)
        for load in self.dataset["sym_load"]:
            load.update(p_specified=2e4, q_specified=6e3)
        self.tie = self.add_line(self.nodes[-1], end, 0.1, to_status=0)

    def estimate_with_closed_tie(self, case, snapshot=None):
        switching = {"line": [{"id": self.tie, "to_status": 1}]}
        case.write_files(self.dataset, [(snapshot or self.simulate_snapshot(switching)) | switching])
        return case.estimate_files()[0]


def test_closed_tie_without_current_makes_no_zone_suspect(case):
    grid = TiedFeeders()
    grid.add_power_sensor(grid.tie, 1e4)

    assert grid.estimate_with_closed_tie(case).suspect_zones == []


def test_closed_tie_with_two_zero_flows_is_a_probable_but_not_a_certain_opening(case):
    """An open tie gives the same readings."""
    grid = TiedFeeders()
    for end in (0, 1):
        grid.add_power_sensor(grid.tie, 1e4, end)

    estimate = grid.estimate_with_closed_tie(case)

    assert estimate.named_element_ids == {grid.tie}
    assert 0.5 < max(cause["probability"] for cause in estimate.report["causes"] if cause["id"] == grid.tie) < 0.99
    assert estimate.has_magnitude.all()


def test_line_without_current_before_a_closed_tie_makes_no_zone_suspect(case):
    """The other feeder supplies the ten loads beyond that line."""
    grid = TiedFeeders()
    grid.add_power_sensor(grid.lines[-10], 1e4)
    snapshot = grid.simulate_snapshot(
        {"line": [{"id": grid.tie, "to_status": 1}, {"id": grid.lines[-10], "to_status": 0}]}
    )

    assert grid.estimate_with_closed_tie(case, snapshot).suspect_zones == []


def test_outage_of_a_lateral_beside_a_closed_tie_is_suspect(case):
    grid = TiedFeeders()
    nodes = [grid.add_node() for _ in range(8)]
    lines = [grid.add_line(parent, node, 0.1) for parent, node in zip([grid.nodes[30], *nodes], nodes, strict=False)]
    for node in nodes:
        grid.add_load(node, 1e5 + 3e4j)
    grid.add_power_sensor(lines[0], 1e3)
    snapshot = grid.simulate_snapshot({"line": [{"id": grid.tie, "to_status": 1}, {"id": lines[0], "from_status": 0}]})

    assert set(nodes) <= grid.estimate_with_closed_tie(case, snapshot).suspect_node_ids
