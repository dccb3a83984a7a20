"""The breadth-first tree of each feeder that is not stale. A branch is its index in `closed_branches`."""

from collections import defaultdict
from typing import NamedTuple

from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.network import Network


class FeederTree(NamedTuple):
    """`heads` and `ties` lead to other feeders, and are not in `branches`.

    `branches` has the near and the far bus of each, in breadth-first order.
    """

    buses: set[int]
    branches: dict[int, tuple[int, int]]
    heads: set[int]
    ties: set[int]


def _build_tree(network: Network, feeder_id: int | None, buses: set[int]) -> FeederTree:
    """A feeder has the ID of its head branch. The tree of one without a head starts at its source."""
    closed_branches, tree = network.closed_branches, FeederTree(buses, {}, set(), set())
    neighbors, roots = defaultdict(list), [bus for bus in buses if network.source_buses[bus] == bus]
    for bus in buses:
        for index, _ in network.list_branch_signs(bus, network.injections[bus]):
            branch_id, far_bus = closed_branches[index].branch.id, sum(closed_branches[index].buses) - bus
            if far_bus in buses:
                neighbors[bus].append((branch_id, index, far_bus))
            elif branch_id == feeder_id:
                tree.heads.add(index)
                roots.insert(0, bus)
            else:
                tree.ties.add(index)
    visited = set()
    for root in [*roots, *sorted(buses)]:
        queue = [] if root in visited else [root]
        visited.add(root)
        for bus in queue:
            for _, index, far_bus in sorted(neighbors[bus]):
                if far_bus not in visited:
                    visited.add(far_bus)
                    queue.append(far_bus)
                    tree.branches[index] = bus, far_bus
    return tree


def build_feeder_trees(network: Network, model: ErrorModel) -> list[FeederTree]:
    buses_by_feeder = defaultdict(set)
    for node_id, bus in network.bus_by_node.items():
        if network.is_energized[bus] and node_id not in model.stale_node_ids:
            buses_by_feeder[model.feeder_by_node.get(node_id)].add(bus)
    return [_build_tree(network, *item) for item in buses_by_feeder.items()]
