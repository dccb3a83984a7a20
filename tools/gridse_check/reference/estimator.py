"""The reference estimate of one snapshot, by node."""

from dataclasses import replace
from functools import cached_property

import numpy as np

from gridse_check.reference.arrays import ComplexArray, FloatArray, IntArray, StringArray
from gridse_check.reference.dataset import Dataset
from gridse_check.reference.error_model import PLAIN_WLS, ErrorModel
from gridse_check.reference.network import Network
from gridse_check.reference.observability import PLAIN_WLS_SIGMA_LIMIT_PU, SIGMA_LIMIT_PU, BusStatus, classify_buses
from gridse_check.reference.problem import Problem
from gridse_check.reference.solver import AugmentedSystem, solve_problem

SIGMA_SAMPLE_COUNT = 64
# A covariance that depends on the state makes the convergence linear.
STEP_TOLERANCE_PU = 1e-7
PLAIN_WLS_STEP_TOLERANCE_PU = 1e-9


class ReferenceEstimate:
    """The arrays have one entry per node, in the dataset's order. All but `voltages` are computed on first use."""

    def __init__(self, dataset: Dataset, network: Network, model: ErrorModel) -> None:
        self._dataset, self.model, self._buses = dataset, model, network.node_buses
        self.problem = Problem(dataset, network, model)
        self.solution = solve_problem(
            self.problem, STEP_TOLERANCE_PU if model.has_priors else PLAIN_WLS_STEP_TOLERANCE_PU
        )
        self.voltages: ComplexArray = self.solution.state[self._buses] * network.is_energized[self._buses]
        self.sigma_limit = SIGMA_LIMIT_PU if model.has_priors else PLAIN_WLS_SIGMA_LIMIT_PU

    def compute_sigmas(self, node_indices: IntArray, fault_variances: FloatArray | None = None) -> FloatArray:
        """Returns the standard deviations of those nodes' magnitudes. Each costs one solve."""
        point = self.solution if fault_variances is None else self.solution._replace(fault_variances=fault_variances)
        return AugmentedSystem(self.problem, point).compute_sigmas(self._buses[node_indices])

    def compute_largest_sigmas(self, node_indices: IntArray, fault_variances: FloatArray) -> FloatArray:
        """Returns those that the magnitudes would have if each rejected or unusual injection had even odds."""
        problem = Problem(self._dataset, self.problem.network, replace(self.model, injection_doubt=0.5))
        system = AugmentedSystem(problem, self.solution._replace(fault_variances=fault_variances))
        return system.compute_sigmas(self._buses[node_indices])

    def compute_fault_free_sigmas(self, node_indices: IntArray) -> FloatArray:
        """Returns those that the magnitudes would have if no row but the rejected ones could be faulty."""
        tolerances = self.model.tolerances._replace(sensor_fault=0, tap_fault=0, shunt_fault=0)
        problem = Problem(self._dataset, self.problem.network, replace(self.model, tolerances=tolerances))
        system = AugmentedSystem(problem, self.solution._replace(fault_variances=np.zeros(0)))
        return system.compute_sigmas(self._buses[node_indices])

    @cached_property
    def sigmas(self) -> FloatArray:
        return self.compute_sigmas(np.arange(len(self._buses)))

    @cached_property
    def sampled_sigmas(self) -> FloatArray:
        """Those of the magnitudes (first row) and of the angles (second row), accurate to about 9%."""
        sigmas = AugmentedSystem(self.problem, self.solution).sample_sigmas(SIGMA_SAMPLE_COUNT)
        return sigmas.reshape(2, -1)[:, self._buses]

    @cached_property
    def rank_statuses(self) -> StringArray:
        """The statuses without the sigma limit."""
        return classify_buses(self._dataset, self.problem, self.model)[self._buses]

    @cached_property
    def statuses(self) -> StringArray:
        is_withheld = self.problem.is_live[self._buses] & (self.sigmas > self.sigma_limit)
        return np.where(is_withheld, BusStatus.UNOBSERVABLE, self.rank_statuses)


def compute_reference_estimate(
    dataset: Dataset, model: ErrorModel = PLAIN_WLS, frequency_hz: float = 50
) -> ReferenceEstimate:
    """Raises ConvergenceError if no optimum is near the flat start, as in plain WLS on barely determined flows."""
    return ReferenceEstimate(dataset, Network(dataset, frequency_hz), model)
