"""The estimates that a cluster would publish if it broke a promise. Each function takes a correct one with weights."""

import copy
from collections import Counter
from collections.abc import Callable, Set
from dataclasses import replace

import numpy as np

from gridse_check.case import Case
from gridse_check.estimate import Estimate
from gridse_check.promises.grid import get_element_nodes
from gridse_check.reference.dataset import SENSORS, Dataset, apply_update, iterate_elements

# Less than the noise by which a meter's consecutive readings differ.
POWER_CHANGE = 0.01


def scale_variances(estimate: Estimate, element_ids: Set[int], factor: float) -> Estimate:
    """Returns `estimate` with the same values, and the listed covariances of `element_ids` multiplied by `factor`."""
    weights = dict(estimate.report["weights"])
    for name in ("variance_0", "variance_1", "covariance"):
        rows = zip(weights["id"], weights[name], strict=True)
        weights[name] = [value * factor if value and key in element_ids else value for key, value in rows]
    return replace(estimate, report=estimate.report | {"weights": weights})


def _select_elements(network: Dataset, node_ids: Set[int]) -> set[int]:
    """Returns the IDs of the nodes, of the elements at them, and of the sensors on those."""
    elements = iterate_elements(network, *network.keys() - set(SENSORS))
    ids = {element["id"] for element in elements if get_element_nodes(element) & node_ids}
    return ids | {sensor["id"] for sensor in iterate_elements(network, *SENSORS) if sensor["measured_object"] in ids}


def _list_substation_feeders(network: Dataset, estimate: Estimate) -> list[set[int]]:
    """Returns the node IDs of each fully `estimated` feeder of the substation that has the most, by ascending size."""
    feeder_ids = {node_id: zone["feeder_id"] for zone in estimate.report["zones"] for node_id in zone["node_ids"]}
    incomplete_ids = {feeder_ids[node["id"]] for node in estimate.output["node"] if node["status"] != "estimated"}
    complete_ids = set(feeder_ids.values()) - incomplete_ids
    substation_ids = {
        line["id"]: feeder_ids[line["from_node"]] for line in network["line"] if line["id"] in complete_ids
    }
    ((substation_id, _),) = Counter(substation_ids.values()).most_common(1)
    selected_ids = (key for key, value in substation_ids.items() if value == substation_id)
    return sorted(({node for node, value in feeder_ids.items() if value == key} for key in selected_ids), key=len)


def _select_median_feeder(network: Dataset, estimate: Estimate) -> set[int]:
    feeders = _list_substation_feeders(network, estimate)
    return feeders[len(feeders) // 2]


def _count_twice(network: Dataset, estimate: Estimate, node_ids: Set[int]) -> Estimate:
    """A factor that is added twice changes the values, and not the listed weights."""
    correct = estimate.compare_with_reference(network).reference
    wrong = (
        scale_variances(estimate, _select_elements(network, node_ids), 0.5).compare_with_reference(network).reference
    )
    nodes = copy.deepcopy(estimate.output["node"])
    for index in np.flatnonzero(estimate.statuses == "estimated"):
        ratio = wrong.voltages[index] / correct.voltages[index]
        nodes[index]["u_pu"] *= abs(ratio)
        nodes[index]["u_angle"] += np.angle(ratio)
        nodes[index]["u_sigma_pu"] *= wrong.sigmas[index] / correct.sigmas[index]
    return replace(estimate, output=estimate.output | {"node": nodes})


def count_feeder_twice(_: Case, network: Dataset, estimate: Estimate) -> Estimate:
    return _count_twice(network, estimate, _select_median_feeder(network, estimate))


def count_substation_twice(_: Case, network: Dataset, estimate: Estimate) -> Estimate:
    return _count_twice(network, estimate, set[int]().union(*_list_substation_feeders(network, estimate)))


def use_other_frame(case: Case, network: Dataset, estimate: Estimate) -> Estimate:
    """The active powers of one feeder differ by POWER_CHANGE."""
    element_ids = _select_elements(network, _select_median_feeder(network, estimate))
    sensors = (item for item in network["sym_power_sensor"] if item["id"] in element_ids and "p_measured" in item)
    update = [{"id": sensor["id"], "p_measured": (1 + POWER_CHANGE) * sensor["p_measured"]} for sensor in sensors]
    return case.estimate_network(apply_update(network, {"sym_power_sensor": update}), "--weights")


def use_other_topology(case: Case, network: Dataset, _: Estimate) -> Estimate:
    """One open tie is closed."""
    tie = next(line for line in network["line"] if not (line["from_status"] and line["to_status"]))
    update = {"line": [{"id": tie["id"], "from_status": 1, "to_status": 1}]}
    return case.estimate_network(apply_update(network, update), "--weights")


PLANTED_ERRORS: dict[Callable[[Case, Dataset, Estimate], Estimate], str] = {
    count_feeder_twice: "feeder's median relative sigma",
    count_substation_twice: "relative sigma",
    use_other_frame: "listed mean",
    use_other_topology: "listed branch",
}
"""Each with the disagreement that must report it."""
