"""Checks the flows of an estimate against its own voltages, its switch states and the independent solve."""

import math
import random
from collections.abc import Iterator

import numpy as np

from gridse_check.comparison import ONE_PASS_LIMITS, Deviation
from gridse_check.promises.bodies import Document
from gridse_check.promises.checks.zones import BusValue
from gridse_check.reference.branches import BASE_POWER
from gridse_check.reference.dataset import Dataset, iterate_elements
from gridse_check.reference.estimator import ReferenceEstimate
from gridse_check.reference.solver import AugmentedSystem

BRANCH_COMPONENTS = "line", "link", "generic_branch", "transformer"
ENDS = "from", "to"
RELATIVE_TOLERANCE = 1e-9
FLOW_TOLERANCE_SIGMAS = 1
MAX_SOLVED_BRANCH_COUNT = 1000


def _get_rows(flows: Document) -> dict[int, Document]:
    table = flows["branches"]
    rows = (dict(zip(table, values, strict=True)) for values in zip(*table.values(), strict=True))
    return {row["id"]: row for row in rows}


def _is_consistent_end(row: Document, end: str, is_closed: bool, bus: BusValue, rated_voltage: float) -> bool:
    p, q, current, s = (row[f"{name}_{end}"] for name in "pqis")
    if None in (p, q, current, s):
        return True
    if not is_closed or bus.status == "deenergized":
        return p == q == current == s == 0
    expected = [math.hypot(p, q)]
    # The zone at the `from` end reports a closed branch, and its own readings can determine the other end's flow.
    if end == "from" or bus.status != "stale" or row["p_from"] is None:
        expected.append(math.sqrt(3) * (bus.u_pu or math.nan) * rated_voltage * current)
    return all(math.isclose(s, value, rel_tol=RELATIVE_TOLERANCE) for value in expected)


def compare_flows_with_voltages(dataset: Dataset, values: dict[int, BusValue], flows: Document) -> Deviation:
    """The power and the current of a branch's end imply its voltage magnitude, which must be the estimate's."""
    branches, rows = list(iterate_elements(dataset, *BRANCH_COMPONENTS)), _get_rows(flows)
    if flows["branches"]["id"] != sorted(branch["id"] for branch in branches):
        return Deviation("flow", len(branches), math.inf, "the flows do not list every branch exactly once")
    rated_voltages = {node["id"]: node["u_rated"] for node in dataset["node"]}
    wrong_rows = [
        rows[branch["id"]]
        for branch in branches
        for end in ENDS
        if not _is_consistent_end(
            rows[branch["id"]],
            end,
            branch[f"{end}_status"],
            values[branch[f"{end}_node"]],
            rated_voltages[branch[f"{end}_node"]],
        )
    ]
    message = f"{len(wrong_rows)} flows contradict their voltage or switch state, such as {wrong_rows[:1]}"
    return Deviation("flow", len(branches), 2.0 * bool(wrong_rows), message)


def _iterate_flow_margins(reference: ReferenceEstimate, rows: dict[int, Document]) -> Iterator[tuple[float, int]]:
    network, state = reference.problem.network, reference.solution.state
    branches = [closed for closed in network.closed_branches if closed.branch.id in rows]
    branches = random.Random(0).sample(branches, min(len(branches), MAX_SOLVED_BRANCH_COUNT))
    indices = np.array([closed.state_index for closed in branches], dtype=np.int64)
    system = AugmentedSystem(reference.problem, reference.solution)
    sigmas = np.hypot(*system.compute_sigmas(np.concatenate([indices, network.state_size + indices])).reshape(2, -1))
    for (branch, *_), sigma in zip(branches, sigmas.tolist(), strict=True):
        for terminal_type, end in enumerate(ENDS):
            p, q = (rows[branch.id][f"{name}_{end}"] for name in "pq")
            if p is not None and q is not None:
                bus, _, terms = network.terminals[branch.id, terminal_type]
                power = state[bus] * np.conj(sum(state[index] * factor for index, factor in terms))
                limit = ONE_PASS_LIMITS.voltage_pu * abs(power) + FLOW_TOLERANCE_SIGMAS * sigma
                yield abs(complex(p, q) / BASE_POWER - power * network.is_energized[bus]) / limit, branch.id


def compare_flows_with_reference(reference: ReferenceEstimate, flows: Document) -> Deviation:
    margins = list(_iterate_flow_margins(reference, _get_rows(flows)))
    margin, branch_id = max(margins, default=(0.0, 0))
    message = f"the power of branch {branch_id} differs from the reference's by {margin:.3g} times the limit"
    return Deviation("flow", len(margins), float(margin), message)
