"""What the rows determine on the network without load or shunts, and with a random impedance for each branch.

Sparse Gaussian elimination modulo PRIME gives a random null vector of the Jacobian. No tolerance is involved. A result
is wrong only if a random value is a root of a minor, with a probability of the order of bus_count / PRIME.
"""

import heapq
import random
from collections import defaultdict

import numpy as np

from gridse_check.reference.arrays import BoolArray
from gridse_check.reference.network import Network
from gridse_check.reference.rows import Origin, Quantity, Row

PRIME = 2**61 - 1

Gradient = dict[int, int]
"""The non-zero entries by column."""


def _compute_gradient(row: Row, network: Network, impedances: list[tuple[int, int]]) -> Gradient:
    size = network.state_size
    if row.quantity in (Quantity.MAGNITUDE, Quantity.ANGLE):
        return {row.bus + size * (row.quantity == Quantity.ANGLE): 1}
    offset = size * row.is_imaginary
    gradient: Gradient = defaultdict(int)
    if row.origin == Origin.BRANCH:
        (current, _), (from_bus, _), (to_bus, _) = row.terms
        resistance, reactance = impedances[current - network.bus_count]
        gradient[current + offset] = resistance
        gradient[current + size - offset] = reactance if row.is_imaginary else -reactance
        gradient[from_bus + offset] -= 1
        gradient[to_bus + offset] += 1
    elif row.quantity != Quantity.CURRENT_MAGNITUDE:
        for index, sign in network.list_branch_signs(row.bus, row.terms):
            gradient[network.bus_count + index + offset] += sign
    if row.needs_voltage_phasor:
        # Under any load, a global current turns with its bus's voltage.
        gradient[size + row.bus] = random.Random(row.terms[0][0] + offset).randrange(PRIME)
    return {column: entry for column, entry in gradient.items() if entry}


def _eliminate_columns(gradients: list[Gradient]) -> dict[int, Gradient]:
    """Returns the pivot row of each pivot column, scaled to a pivot of 1, in the order of elimination."""
    rows_by_column = defaultdict(set)
    for index, gradient in enumerate(gradients):
        for column in gradient:
            rows_by_column[column].add(index)
    queue = sorted((len(gradient), index) for index, gradient in enumerate(gradients))
    pivot_rows = {}
    # The shortest row, at its rarest column, causes little fill-in.
    while queue:
        length, index = heapq.heappop(queue)
        if length == 0 or length != len(gradients[index]):
            continue
        pivot = min(gradients[index], key=lambda column: len(rows_by_column[column]))
        inverse = pow(gradients[index][pivot], -1, PRIME)
        pivot_rows[pivot] = {column: entry * inverse % PRIME for column, entry in gradients[index].items()}
        for other in list(rows_by_column[pivot]):
            gradient, factor = gradients[other], gradients[other][pivot]
            for column, entry in pivot_rows[pivot].items():
                if value := (gradient.pop(column, 0) - factor * entry) % PRIME:
                    gradient[column] = value
                    rows_by_column[column].add(other)
                else:
                    rows_by_column[column].discard(other)
            heapq.heappush(queue, (len(gradient), other))
    return pivot_rows


def find_determined_voltages(rows: list[Row], network: Network) -> BoolArray:
    """Returns whether `rows` determine each bus's magnitude (first row of the result) and angle (second row)."""
    rng = random.Random(0)
    impedances = [(rng.randrange(PRIME), rng.randrange(PRIME)) for _ in network.closed_branches]
    pivot_rows = _eliminate_columns([_compute_gradient(row, network, impedances) for row in rows])
    vector = [rng.randrange(1, PRIME) for _ in range(2 * network.state_size)]
    for pivot, gradient in reversed(pivot_rows.items()):
        vector[pivot] = (vector[pivot] - sum(entry * vector[column] for column, entry in gradient.items())) % PRIME
    return np.asarray(np.reshape(vector, (2, -1))[:, : network.bus_count] == 0)
