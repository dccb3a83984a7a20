"""The standard deviation of each branch's flow, by the power readings of one feeder and without losses."""

from collections import defaultdict

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from gridse_check.reference.arrays import FloatArray
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.network import Network, Terms, stack_terms
from gridse_check.reference.rows import Origin, Quantity, Row

MAX_SIGMA = 0.1
"""A fraction of the capacity."""


def _compute_sigmas(whitened_rows: sparse.csr_array[np.float64], capacities: FloatArray) -> FloatArray:
    information = sparse.csc_array(whitened_rows.T @ whitened_rows + sparse.diags_array(capacities**-2))
    return np.sqrt(abs(splu(information).solve(np.eye(len(capacities))).diagonal()))


def compute_flow_sigmas(network: Network, rows: list[Row], model: ErrorModel) -> FloatArray:
    """Returns one value per closed branch: the smaller one if the branch joins two feeders."""
    capacities = np.array([closed.branch.capacity for closed in network.closed_branches])
    sigmas = MAX_SIGMA * capacities
    if not model.tolerances.impedance:
        return sigmas
    feeder_by_bus = {bus: model.feeder_by_node.get(node_id) for node_id, bus in network.bus_by_node.items()}
    rows_by_feeder: dict[int | None, list[Terms]] = defaultdict(list)
    for row in rows:
        signs = network.list_branch_signs(row.bus, row.terms)
        if row.origin == Origin.BUS:
            buses = [row.bus]
        elif row.origin == Origin.SENSOR and row.quantity == Quantity.POWER:
            buses = [bus for index, _ in signs for bus in network.closed_branches[index].buses]
        else:
            continue
        # The rows of P and Q each contribute half of the weight.
        for feeder in {feeder_by_bus[bus] for bus in buses}:
            rows_by_feeder[feeder].append([(index, sign / np.sqrt(2 * row.variance)) for index, sign in signs])
    for feeder_rows in rows_by_feeder.values():
        matrix = stack_terms(feeder_rows, len(capacities)).real.astype(np.float64)
        if len(indices := np.unique(matrix.indices)):
            sigmas[indices] = np.minimum(sigmas[indices], _compute_sigmas(matrix[:, indices], capacities[indices]))
    return sigmas
