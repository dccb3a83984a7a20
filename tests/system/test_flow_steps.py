"""Outages that only the earlier snapshots of a batch show, and the steps that show none."""

import numpy as np
import pytest

from gridse_check.reference.dataset import apply_update
from gridse_check.simulation import PowerFlow
from small_networks import Feeder

NORMAL_SNAPSHOT_COUNT = 5


class HeadMeteredFeeder(Feeder):
    """Has 20 unmetered loads, and sensors only at its head."""

    def __init__(self, head_sensor="from"):
        super().__init__(node_count=21)
        self.add_voltage_sensor(self.nodes[0])
        if head_sensor == "current":
            self.head_sensor = self.add_current_sensor(self.lines[0])
        else:
            self.head_sensor = self.add_power_sensor(self.lines[0], branch_end=int(head_sensor == "to"))
        self.rng, self.updates = np.random.default_rng(1), []

    def open_line(self, index):
        return {"line": [{"id": self.lines[index], "from_status": 0}]}

    def scale_loads(self, nodes, factor):
        powers = {"p_specified": factor * 3e5, "q_specified": factor * 1e5}
        return {"sym_load": [{"id": self.loads[node]} | powers for node in nodes]}

    def add_snapshots(self, count, true_state=None, reported_state=None):
        flow = PowerFlow(apply_update(self.dataset, true_state or {}))
        self.updates += [flow.simulate_readings(self.rng) | (reported_state or {}) for _ in range(count)]

    def list_covered_nodes(self, case, *options):
        """Returns for each snapshot after the normal ones the nodes whose error bars reach 0 pu. None is suspect."""
        case.write_files(self.dataset, self.updates)
        estimates = case.estimate_files(*options)
        assert not any(estimate.suspect_zones for estimate in estimates)
        covered = [
            {node for node in self.nodes if np.max(estimate.elements[node].get("u_sigma_pu") or 0) > 0.15}
            for estimate in estimates
        ]
        assert not any(covered[:NORMAL_SNAPSHOT_COUNT])
        return covered[NORMAL_SNAPSHOT_COUNT:]


def create_feeder(head_sensor="from"):
    feeder = HeadMeteredFeeder(head_sensor)
    feeder.add_snapshots(NORMAL_SNAPSHOT_COUNT)
    return feeder


@pytest.mark.parametrize("options", [[], ["--zone-size=4"], ["--three-phase"]], ids=["one_zone", "zones", "phases"])
@pytest.mark.parametrize("head_sensor", ["from", "to", "current"])
def test_outage_behind_a_head_sensor_is_covered_until_the_load_returns(case, head_sensor, options):
    feeder = HeadMeteredFeeder(head_sensor)
    for line in feeder.dataset["line"]:
        line.update(r0=3 * line["r1"], x0=3 * line["x1"], c0=line["c1"], tan0=0)
    feeder.add_snapshots(NORMAL_SNAPSHOT_COUNT)
    feeder.add_snapshots(20, feeder.open_line(15))
    feeder.add_snapshots(2)

    covered = feeder.list_covered_nodes(case, *options)

    assert all(set(feeder.nodes[16:]) <= nodes <= set(feeder.nodes[10:]) for nodes in covered[:20])
    assert not any(covered[20:])


def test_outage_stays_covered_without_a_reading_of_its_sensor(case):
    feeder = create_feeder()
    feeder.add_snapshots(3, feeder.open_line(15))
    del feeder.updates[-2]["sym_power_sensor"]

    assert all(nodes >= set(feeder.nodes[16:]) for nodes in feeder.list_covered_nodes(case))


def test_each_shot_of_a_recloser_is_covered(case):
    feeder = create_feeder()
    for _ in range(3):
        feeder.add_snapshots(1, feeder.open_line(15))
        feeder.add_snapshots(1)

    assert [bool(nodes) for nodes in feeder.list_covered_nodes(case)] == [True, False] * 3


def test_outage_after_another_step_is_covered(case):
    feeder = create_feeder()
    stopped_loads = feeder.scale_loads(feeder.nodes[1:9], 0)
    feeder.add_snapshots(2, stopped_loads)
    feeder.add_snapshots(1, stopped_loads | feeder.open_line(19))

    assert feeder.nodes[20] in feeder.list_covered_nodes(case)[-1]


@pytest.mark.parametrize("report_delay", [-2, 0, 2])
def test_reported_opening_covers_no_further_node(case, report_delay):
    feeder = create_feeder()
    opening = feeder.open_line(15)
    for index in range(-2, 6):
        feeder.add_snapshots(1, opening if index >= 0 else None, opening if index >= report_delay else None)
    case.write_files(feeder.dataset, feeder.updates)

    for estimate in case.estimate_files()[NORMAL_SNAPSHOT_COUNT + 2 + report_delay :]:
        assert max(estimate.elements[node]["u_sigma_pu"] for node in feeder.nodes[:16]) < 0.1


def test_load_that_returns_to_its_earlier_power_covers_no_node(case):
    feeder = create_feeder()
    feeder.add_snapshots(3, feeder.scale_loads(feeder.nodes[5:7], 3))
    feeder.add_snapshots(3)

    assert not any(feeder.list_covered_nodes(case))


def test_stop_of_one_load_covers_only_the_nodes_with_a_similar_load_beyond(case):
    feeder = create_feeder()
    feeder.add_snapshots(1, feeder.scale_loads(feeder.nodes[5:6], 0))

    assert set(feeder.nodes[20:]) <= feeder.list_covered_nodes(case)[0] <= set(feeder.nodes[18:])


def test_cloud_that_passes_covers_no_node(case):
    feeder = HeadMeteredFeeder()
    generators = [feeder.add_load(node, 2e5, "sym_gen") for node in feeder.nodes[2::2]]
    cloud = {"sym_gen": [{"id": generator, "p_specified": 4e4} for generator in generators]}
    for count, state in (NORMAL_SNAPSHOT_COUNT, cloud), (3, None), (3, cloud), (3, None):
        feeder.add_snapshots(count, state)

    assert not any(feeder.list_covered_nodes(case))


def test_outage_is_covered_in_a_feeder_with_generators(case):
    feeder = HeadMeteredFeeder()
    for node in feeder.nodes[2::2]:
        feeder.add_load(node, 2e5, "sym_gen")
    feeder.add_snapshots(NORMAL_SNAPSHOT_COUNT)
    feeder.add_snapshots(1, feeder.open_line(15))

    assert feeder.list_covered_nodes(case)[0] >= set(feeder.nodes[16:])
