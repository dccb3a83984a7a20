"""The reference estimate of one snapshot, by node."""

from dataclasses import replace
from functools import cached_property

import numpy as np

from gridse_check.reference.arrays import ComplexArray, FloatArray, StringArray
from gridse_check.reference.calibration import correct_dataset
from gridse_check.reference.dataset import Dataset, iterate_elements
from gridse_check.reference.error_model import PLAIN_WLS, ErrorModel
from gridse_check.reference.network import INJECTION_SIGNS, Network
from gridse_check.reference.observability import (
    DETERMINED_SIGMA_LIMIT_PU,
    INFERRED_SIGMA_LIMIT_PU,
    PLAIN_WLS_SIGMA_LIMIT_PU,
    BusStatus,
    classify_buses,
)
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import HIDDEN_SAG_SCALE, MIN_LEARNED_PROBABILITY, AugmentedSystem, solve_problem
from gridse_check.reference.weights import BUS_LEG

# A covariance that depends on the state makes the convergence linear.
STEP_TOLERANCE_PU = 1e-7
PLAIN_WLS_STEP_TOLERANCE_PU = 1e-9


class ReferenceEstimate:
    """The arrays have one entry per node, in the dataset's order. All but `voltages` are computed on first use."""

    def __init__(self, dataset: Dataset, network: Network, model: ErrorModel) -> None:
        self.dataset, self.model, self._buses = dataset, model, network.node_buses
        self.problem = Problem(dataset, network, model)
        self.solution = solve_problem(
            self.problem, STEP_TOLERANCE_PU if model.has_priors else PLAIN_WLS_STEP_TOLERANCE_PU
        )
        self.voltages: ComplexArray = self.solution.state[self._buses] * network.is_energized[self._buses]

    @cached_property
    def _system(self) -> AugmentedSystem:
        return AugmentedSystem(self.problem, self.solution)

    @cached_property
    def polar_sigmas(self) -> FloatArray:
        """The standard deviations of the magnitudes (first row) and of the angles (second row)."""
        columns = np.concatenate([self._buses, self.problem.network.state_size + self._buses])
        problem, system = self.problem, self._system
        if problem.sensor_fault_probability > 0 and not problem.has_listed_weights:
            stated_variances = [problem.rows[index].variance for index in problem.voltage_rows]
            if (variances := np.maximum(system.compute_covering_variances() - stated_variances, 0)).any():
                system = AugmentedSystem(problem, self.solution._replace(voltage_variances=variances))
        return system.compute_sigmas(columns).reshape(2, -1)

    def compute_covering_variances(self) -> dict[int | None, float]:
        """Returns, by the ID of a voltage sensor, the variance with which the error bars cover its fault."""
        sensor_ids = (self.problem.rows[index].sensor_id for index in self.problem.voltage_rows)
        return dict(zip(sensor_ids, self._system.compute_covering_variances().tolist(), strict=True))

    @cached_property
    def sigmas(self) -> FloatArray:
        """Those of the magnitudes, with the calibration's systematic part and any listed lower limit."""
        network, sigmas_by_node = self.problem.network, self.model.calibration.systematic_sigmas
        systematic_sigmas = np.zeros(network.bus_count)
        for node_id, bus in sorted(network.bus_by_node.items(), reverse=True):
            systematic_sigmas[bus] = sigmas_by_node.get(node_id, 0)
        sigmas = np.hypot(self.polar_sigmas[0], systematic_sigmas[self._buses])
        return np.maximum(self._cover_hidden_sags(sigmas), self._listed_sigmas)

    @cached_property
    def _listed_sigmas(self) -> FloatArray:
        network = self.problem.network
        limits = np.zeros(network.bus_count)
        for (node_id, leg), weight in (self.model.weights or {}).items():
            if leg == BUS_LEG and node_id in network.bus_by_node:
                limits[network.bus_by_node[node_id]] = weight.reading.real.variance**0.5
        return limits[self._buses]

    def _cover_hidden_sags(self, sigmas: FloatArray) -> FloatArray:
        """Widens the `sigmas` of each subnetwork that has only one voltage reading."""
        problem, weights = self.problem, self.model.weights or {}
        if problem.sensor_fault_probability < MIN_LEARNED_PROBABILITY:
            return sigmas
        rejected_ids = {key for (key, _), weight in weights.items() if weight.fault_probability > 0.5}
        widened = np.minimum(HIDDEN_SAG_SCALE * sigmas, 0.9 * INFERRED_SIGMA_LIMIT_PU)
        return np.maximum(sigmas, widened * problem.select_single_voltage_buses(rejected_ids)[self._buses])

    @cached_property
    def rank_statuses(self) -> StringArray:
        """The statuses without the sigma limit."""
        return classify_buses(self.dataset, self.problem, self.model)[self._buses]

    @property
    def sigma_limits(self) -> FloatArray:
        limit = DETERMINED_SIGMA_LIMIT_PU if self.model.has_priors else PLAIN_WLS_SIGMA_LIMIT_PU
        # Error bars that cover an outage withhold no value.
        is_limited = (self.rank_statuses == BusStatus.INFERRED) & (self._listed_sigmas < 2 * INFERRED_SIGMA_LIMIT_PU)
        return np.where(is_limited, INFERRED_SIGMA_LIMIT_PU, limit)

    @cached_property
    def statuses(self) -> StringArray:
        is_withheld = self.problem.is_live[self._buses] & (self.sigmas > self.sigma_limits)
        return np.where(is_withheld, BusStatus.UNOBSERVABLE, self.rank_statuses)


def _find_frozen_meters(dataset: Dataset, model: ErrorModel) -> set[int]:
    """Only freezing raises the variance of an appliance's sensor."""
    appliance_ids = {item["id"] for item in iterate_elements(dataset, *INJECTION_SIGNS)}
    entries = model.calibration.sensors.values()
    return {item["id"] for item in entries if item["variance_factor"] > 1 and item["measured_object"] in appliance_ids}


def compute_reference_estimate(
    dataset: Dataset, model: ErrorModel = PLAIN_WLS, frequency_hz: float = 50
) -> ReferenceEstimate:
    """Raises ConvergenceError if no optimum is near the flat start, as in plain WLS on barely determined flows."""
    dataset = correct_dataset(dataset, model.calibration, model.origins)
    model = replace(model, origins=dict.fromkeys(_find_frozen_meters(dataset, model), "held") | dict(model.origins))
    return ReferenceEstimate(dataset, Network(dataset, frequency_hz, model), model)
