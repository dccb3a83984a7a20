"""The WLS cost of a partial set of voltages, which distinguishes an equally good solution from a worse one."""

from typing import NamedTuple

from gridse_check.reference.arrays import ComplexArray
from gridse_check.reference.dataset import Element
from gridse_check.reference.problem import Problem
from gridse_check.reference.rows import Quantity, Row
from gridse_check.reference.solver import STEP_DAMPING, compute_next_voltages

MAX_ITERATIONS = 60
COST_TOLERANCE = 1e-8
INITIAL_DAMPING = 1e4
DAMPING_RANGE = 1e-2, 1e12


class Descent(NamedTuple):
    voltages: ComplexArray
    cost: float
    has_converged: bool


def minimize_cost(problem: Problem, initial_voltages: ComplexArray) -> Descent:
    """Levenberg-Marquardt iteration. The first step enforces the exact constraints, and no other raises the cost."""
    voltages = compute_next_voltages(problem, initial_voltages, INITIAL_DAMPING)
    cost, damping = problem.compute_cost(voltages), INITIAL_DAMPING
    for _ in range(MAX_ITERATIONS):
        candidate = compute_next_voltages(problem, voltages, damping)
        if problem.compute_cost(candidate) > cost:
            # A strongly damped step removes the second-order residuals that a long step leaves in precise rows.
            candidate = compute_next_voltages(problem, candidate, 100 * damping)
        candidate_cost = problem.compute_cost(candidate)
        if abs(candidate_cost - cost) < COST_TOLERANCE and damping <= STEP_DAMPING:
            return Descent(candidate, candidate_cost, has_converged=True)
        if candidate_cost < cost + COST_TOLERANCE:
            voltages, cost, damping = candidate, candidate_cost, max(damping / 5, DAMPING_RANGE[0])
        else:
            damping = min(damping * 8, DAMPING_RANGE[1])
    return Descent(voltages, cost, has_converged=False)


def complete_voltages(problem: Problem, nodes: list[Element], start_points: list[ComplexArray]) -> Descent:
    """Minimizes the cost over the values that the sym_output `nodes` omit, from each of `start_points`.

    The published values are held by rows with 1% of the node's u_sigma_pu, whose residuals are part of the cost.
    """
    rows = []
    for node in nodes:
        for quantity, attribute in ((Quantity.MAGNITUDE, "u_pu"), (Quantity.ANGLE, "u_angle")):
            if node["energized"] and attribute in node:
                variance = (1e-7 + 0.01 * node["u_sigma_pu"]) ** 2
                rows.append(Row(quantity, problem.network.bus_by_node[node["id"]], [], node[attribute], variance))
    constrained_problem = problem.copy_with_rows(rows)
    return min((minimize_cost(constrained_problem, start) for start in start_points), key=lambda descent: descent.cost)
