"""Bus statuses, from the rank analysis and the standard deviations."""

from dataclasses import replace
from enum import StrEnum

import numpy as np

from gridse_check.reference.arrays import StringArray
from gridse_check.reference.dataset import Dataset
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.null_space import find_determined_voltages
from gridse_check.reference.problem import Problem
from gridse_check.reference.rows import Origin, RowBuilder

INFERRED_SIGMA_LIMIT_PU = 0.05
DETERMINED_SIGMA_LIMIT_PU = 0.5
PLAIN_WLS_SIGMA_LIMIT_PU = 0.2


class BusStatus(StrEnum):
    ESTIMATED = "estimated"
    MAGNITUDE_ONLY = "magnitude_only"
    INFERRED = "inferred"
    UNOBSERVABLE = "unobservable"
    STALE = "stale"
    DEENERGIZED = "deenergized"


def classify_buses(dataset: Dataset, problem: Problem, model: ErrorModel) -> StringArray:
    """Returns the BusStatus of each bus, as if no standard deviation exceeded the limit."""
    network = problem.network
    # The bus at a disputed flow has no row.
    balanced_buses = {row.bus for row in problem.rows if row.origin == Origin.BUS}
    measured_rows = RowBuilder(dataset, network, replace(model, has_priors=False, weights=None)).iterate_bus_rows()
    rows = [row for row in measured_rows if row.bus in balanced_buses]
    rows += [
        row
        for row in problem.rows
        if row.origin in (Origin.SENSOR, Origin.BRANCH) and row.sensor_id not in model.rejected_sensor_ids
    ]
    rows += [
        row for row in problem.rows if row.origin == Origin.ANGLE_REFERENCE and problem.has_angle_reference[row.bus]
    ]
    has_magnitude, has_angle = find_determined_voltages(rows, network)
    can_infer = problem.has_voltage_reading & ~network.select_buses(model.silent_node_ids) & model.has_priors
    conditions = {
        BusStatus.STALE: network.select_buses(model.stale_node_ids),
        BusStatus.DEENERGIZED: ~network.is_energized,
        BusStatus.ESTIMATED: has_magnitude & has_angle,
        BusStatus.MAGNITUDE_ONLY: has_magnitude,
        BusStatus.INFERRED: can_infer,
    }
    return np.select(list(conditions.values()), list(conditions), BusStatus.UNOBSERVABLE)
