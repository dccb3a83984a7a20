"""Outages that only the earlier snapshots of a batch show, and the steps that show none."""

from itertools import pairwise

import numpy as np
import pytest

from gridse_check.network_builder import NetworkBuilder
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


def expect_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    "later_event",
    [
        "none",
        pytest.param("reported_switching", marks=expect_known_issue("K630: any switching ends the step")),
        pytest.param("load_growth", marks=expect_known_issue("K630: growth counts as the load's return")),
    ],
)
def test_outage_stays_covered_after_an_event_elsewhere(case, later_event):
    feeder = create_feeder()
    outage = feeder.open_line(15)
    disconnection = {"sym_load": [{"id": feeder.loads[feeder.nodes[2]], "status": 0}]}
    feeder.add_snapshots(2, outage)
    for index in range(1, 13):
        if later_event == "reported_switching":
            feeder.add_snapshots(1, outage | disconnection, disconnection)
        else:
            factor = 1 + 0.03 * min(index, 10) * (later_event == "load_growth")
            feeder.add_snapshots(1, outage | feeder.scale_loads(feeder.nodes[1:], factor))

    assert feeder.list_covered_nodes(case)[-1] >= set(feeder.nodes[16:])


@pytest.mark.parametrize(
    "node_count", [520, pytest.param(5200, marks=expect_known_issue("K630: another part is beyond the sensor"))]
)
def test_outage_is_covered_in_a_long_feeder(case, node_count):
    """The planner splits the longer one."""
    network = NetworkBuilder()
    nodes = [network.add_node() for _ in range(node_count)]
    lines = [network.add_line(*ends, length_km=0.001) for ends in pairwise(nodes)]
    network.add_source(nodes[0])
    network.add_voltage_sensor(nodes[0])
    network.add_power_sensor(lines[0])
    for node in nodes[node_count // 20 - 1 :: node_count // 20]:
        network.add_load(node)
    opening = {"line": [{"id": lines[3 * node_count // 4], "from_status": 0}]}
    flows = [PowerFlow(network.dataset)] * NORMAL_SNAPSHOT_COUNT + [PowerFlow(apply_update(network.dataset, opening))]
    rng = np.random.default_rng(1)
    case.write_files(network.dataset, [flow.simulate_readings(rng) for flow in flows])

    estimate = case.estimate_files()[-1]

    assert nodes[-1] in estimate.suspect_node_ids or estimate.elements[nodes[-1]]["u_sigma_pu"] > 0.15


@expect_known_issue("K632: a load's meter has no steps")
def test_stop_of_a_metered_load_covers_no_other_node(case):
    feeder = HeadMeteredFeeder()
    plant = feeder.add_load(feeder.nodes[2], 1.5e6 + 5e5j)
    feeder.add_power_sensor(plant)
    feeder.add_snapshots(NORMAL_SNAPSHOT_COUNT)
    feeder.add_snapshots(1, {"sym_load": [{"id": plant, "p_specified": 3e5, "q_specified": 1e5}]})

    assert not any(feeder.list_covered_nodes(case))
