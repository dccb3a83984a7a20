"""What defines the problem of src/estimation/README.md, besides the network and its readings."""

from collections.abc import Mapping, Set
from dataclasses import dataclass, field
from typing import NamedTuple

from gridse_check.reference.calibration import NO_CALIBRATION, Calibration
from gridse_check.reference.weights import Weights

NEGLIGIBLE_PROBABILITY = 1e-9


class Tolerances(NamedTuple):
    resistance: float = 0
    impedance: float = 0
    ratio: float = 0
    instrument: float = 0
    held_voltage: float = 0
    held_power: float = 0
    common_load: float = 0
    common_generation: float = 0
    sensor_fault: float = 0
    tap_fault: float = 0
    shunt_fault: float = 0
    calibrated_impedance: float = 0
    calibrated_ratio: float = 0
    calibrated_instrument: float = 0


NO_FAULTS = Tolerances(sensor_fault=NEGLIGIBLE_PROBABILITY)
STARTING_TOLERANCES = Tolerances(0, 0.12, 0.003, 0.003, 0.01, 0.2, 0.25, 0.25, 0.01, 0.03, 0.01, 0.12, 0.003, 0.003)


@dataclass(frozen=True)
class ErrorModel:
    """By default there are no tolerances, and the network is one feeder.

    `silent_node_ids` are the nodes of the zones whose sensors delivered no reading.
    `fixed_voltages` are exact, by node ID.
    With `weights`, each row has the listed mean and covariance instead of those that the reference would choose.
    `origins` has the label of each `held` or `pseudo` value, by sensor ID.
    With `has_late_change`, the readings are those of other switch states.
    `stepped_node_ids` are the nodes of the feeders in which a reading has a step.
    Without `fits_priors`, the prior of a specified power S is 0.7 S, with the standard deviation |S|.
    """

    tolerances: Tolerances = field(default_factory=Tolerances)
    feeder_by_node: Mapping[int, int] = field(default_factory=dict)
    stale_node_ids: Set[int] = frozenset()
    silent_node_ids: Set[int] = frozenset()
    rejected_sensor_ids: Set[int] = frozenset()
    fixed_voltages: Mapping[int, complex] = field(default_factory=dict)
    weights: Weights | None = None
    calibration: Calibration = NO_CALIBRATION
    origins: Mapping[int, str] = field(default_factory=dict)
    has_late_change: bool = False
    stepped_node_ids: Set[int] = frozenset()
    has_priors: bool = True
    fits_priors: bool = True


PLAIN_WLS = ErrorModel(has_priors=False)
WLS_WITH_PRIORS = ErrorModel(fits_priors=False)
