"""Checks that the weights with which the reference solved follow from the readings and from src/estimation/README.md.

A mean and the smallest variance are functions of the reading and of the listed fault probability, and are checked for
each row. A zone chooses that probability and a branch's current by its own readings, so those are checked in aggregate.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterator, Set
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from gridse_check.comparison import Deviation
from gridse_check.reference.arrays import FloatArray
from gridse_check.reference.branches import BRANCH_TERMINALS
from gridse_check.reference.dataset import CURRENT_SENSORS, POWER_SENSORS, SENSORS, iterate_elements
from gridse_check.reference.equipment_errors import SHUNT_FAULT_SIGMA
from gridse_check.reference.estimator import ReferenceEstimate
from gridse_check.reference.load_factors import FactorTerm
from gridse_check.reference.network import Shunt
from gridse_check.reference.priors import Prior, compute_priors, mix_with_prior
from gridse_check.reference.problem import Problem
from gridse_check.reference.readings import ABSENT, ComplexReading, Scalar, convert_power_sensor
from gridse_check.reference.rows import Origin, Quantity, RowBuilder, group_power_sensors
from gridse_check.reference.weights import BUS_LEG, NO_WEIGHT, Weights
from gridse_check.shift_limits import compute_shift_limits, find_idle_buses

MEAN_TOLERANCE_SIGMAS = 0.01
VARIANCE_TOLERANCE = 0.02
BRANCH_SIGMA_TOLERANCE = 0.1
# A zone takes the errors from its own pass, and the impedances from its own tree.
SHIFT_TOLERANCE_FACTOR = 2
# The shares of widened priors add up to at most 2, and a zone takes their error from its own pass.
PRIOR_TOLERANCE_FACTOR = 4
PROBABILITY_RESOLUTION = 2**-24
# A fault probability within this fraction of the prior one shows that no other row has tested its row.
UNTESTED_TOLERANCE = 1e-3
SUPPORTING_CHI_SQUARE = 4
CONTRADICTING_CHI_SQUARE = 9
# A feeder may have this many, or this share of, readings that lose weight to a contradiction with another.
MAX_UNSUPPORTED_COUNT = 8
MAX_UNSUPPORTED_SHARE = 0.1
# From src/estimation/README.md.
SUSPECT_CHI_SQUARE = 40
IGNORED_PROBABILITY = 0.05
SHIFT_SIGMA_COUNT = 4.5
OUTAGE_SHIFT_PU = 1
MIN_BRANCH_COUNT_BESIDE_STALE_ZONES = 10
MIN_FACTOR_VARIANCE = 1e-6
# Of the variance that covers a voltage's fault. The shift is 1 / 4.5 of that times the chi-square of a used reading.
MAX_COVERING_SHIFT_SIGMAS = 4


class _Expectation(NamedTuple):
    """`row` has the mean and the smallest variance. Only a large `chi_square` supports a variance above `undoubted`."""

    id: int
    bus: int
    row: ComplexReading
    undoubted: ComplexReading
    chi_square: float
    is_prior: bool = False


def _expect_injection(key: int, bus: int, reading: ComplexReading, prior: Prior, probability: float) -> _Expectation:
    prior_row = prior.row
    squares = [(a.value - b.value) ** 2 * math.isfinite(a.variance) for a, b in zip(reading, prior_row, strict=True)]

    def compute_row(probability: float) -> ComplexReading:
        parts = zip(mix_with_prior(reading, prior, probability), prior_row, squares, strict=True)
        return ComplexReading(
            *(
                kept
                if probability <= 0.5 and math.isfinite(kept.variance)
                else Scalar(mean, variance + max(1 - probability - PROBABILITY_RESOLUTION, 0) * square)
                for kept, (mean, variance), square in parts
            )
        )

    row = compute_row(probability)
    undoubted = row if probability <= IGNORED_PROBABILITY else compute_row(IGNORED_PROBABILITY)
    return _Expectation(key, bus, row, undoubted, sum(squares) / prior.variance, reading == NO_WEIGHT.reading)


def _remove_factor(expectation: _Expectation, term: FactorTerm | None) -> _Expectation:
    if term is None:
        return expectation
    row = ComplexReading(*(Scalar(value, variance - term.independent_variance) for value, variance in expectation.row))
    return expectation._replace(row=row, undoubted=row)


def _expect_shunt_row(shunt: Shunt, probability: float) -> ComplexReading:
    change = shunt.admittance.conjugate() * (-1 if shunt.is_connected else 1)
    other_probability = max(min(probability, 1 - probability - PROBABILITY_RESOLUTION), 0)
    spread = SHUNT_FAULT_SIGMA * (probability > 0.5)
    return ComplexReading(
        *(
            Scalar(part * (probability > 0.5), (other_probability + spread**2) * part**2)
            for part in (change.real, change.imag)
        )
    )


def _has_larger_variance(listed: ComplexReading, expected: ComplexReading) -> bool:
    return any(a.variance > (1 + VARIANCE_TOLERANCE) * b.variance for a, b in zip(listed, expected, strict=True))


def _summarize_margins(quantity: str, margins: dict[int, float], description: str) -> Deviation:
    worst = max(margins, key=margins.__getitem__, default=0)
    count, margin = sum(margin > 1 for margin in margins.values()), margins.get(worst, 0)
    return Deviation(
        quantity, len(margins), margin, f"{count} {description}; ID {worst} has {margin:.3g} times the limit"
    )


class WeightComparison:
    """`reference` has listed weights. Only the rows at `node_ids` are checked.

    `reference` lacks some readings of `incomplete_feeder_ids`, so the priors of those feeders are unknown.
    """

    def __init__(
        self,
        reference: ReferenceEstimate,
        node_ids: Set[int],
        suspect_node_ids: Set[int],
        incomplete_feeder_ids: Set[int] = frozenset(),
        doubted_tie_ids: Set[int] = frozenset(),
    ) -> None:
        self._doubted_tie_ids = doubted_tie_ids
        self._incomplete_feeder_ids = incomplete_feeder_ids
        assert reference.model.weights is not None
        self._dataset, self._weights, self._state = reference.dataset, reference.model.weights, reference.solution.state
        self._model = replace(reference.model, weights=None, rejected_sensor_ids=frozenset())
        self._listed, self._network = reference.problem, reference.problem.network
        self._documented = Problem(self._dataset, self._network, self._model)
        self._builder = RowBuilder(self._dataset, self._network, self._model)
        self._listed_terms = RowBuilder(self._dataset, self._network, reference.model).factor_terms
        self._is_checked = (
            self._network.select_buses(node_ids) & self._listed.is_live & self._listed.has_voltage_reading
        )
        self._is_trusted = self._is_checked & ~self._network.select_buses(suspect_node_ids)
        self._suspect_buses = set(np.flatnonzero(self._network.select_buses(suspect_node_ids)).tolist())
        self._covering_variances = reference.compute_covering_variances()
        self._factors, self._own_errors = self._split_bus_errors()
        self._faulty_ids = {item["id"] for item in iterate_elements(self._dataset, *SENSORS) if item.get("faulty")}
        expectations = (*self._iterate_sensor_expectations(), *self._iterate_injection_expectations())
        self._expectations = [item for item in expectations if self._is_checked[item.bus]]

    def _split_bus_errors(self) -> tuple[dict[Hashable, complex], dict[int, complex]]:
        """Returns the mean relative error of the priors of each listed factor, and the remaining error of each bus."""
        errors, residuals = defaultdict[int, complex](complex), self._documented.compute_residuals(self._state).tolist()
        for row, residual in zip(self._documented.rows, residuals, strict=True):
            if row.origin == Origin.BUS:
                errors[row.bus] -= residual * (1j if row.is_imaginary else 1)
        bases = defaultdict[Hashable, defaultdict[int, complex]](lambda: defaultdict(complex))
        for appliance in self._network.appliances:
            if term := self._listed_terms.get(appliance.id):
                bases[term.key][appliance.bus] += appliance.sign * term.base
        factors = {key: sum(errors[bus] for bus in items) / (sum(items.values()) or 1) for key, items in bases.items()}
        for key, items in bases.items():
            for bus, base in items.items():
                errors[bus] -= base * factors[key]
        return factors, errors

    def _find_disputed_sensors(self) -> set[int]:
        return {
            sensor["id"]
            for sensor in iterate_elements(self._dataset, *POWER_SENSORS, *CURRENT_SENSORS)
            if self._weights.get((sensor["id"], 0), NO_WEIGHT).fault_probability > 0.5
            and sensor["measured_terminal_type"] in BRANCH_TERMINALS
            and self._weights.get((sensor["measured_object"], 0), NO_WEIGHT).is_disputed_branch
        }

    def _iterate_sensor_expectations(self) -> Iterator[_Expectation]:
        """A disputed flow that stays rejected has none, because its feeder chooses the mean."""
        disputed_ids, covering_variances = self._find_disputed_sensors(), self._covering_variances
        rows_by_sensor, chi_squares = defaultdict(list), defaultdict[int, float](float)
        residuals = self._documented.compute_residuals(self._state).tolist()
        for row, residual in zip(self._documented.rows, residuals, strict=True):
            if row.sensor_id is not None and row.sensor_id not in disputed_ids:
                rows_by_sensor[row.sensor_id].append(row)
                chi_squares[row.sensor_id] += residual**2 / row.variance
        for sensor_id, rows in rows_by_sensor.items():
            parts = [ABSENT, ABSENT]
            for row in rows:
                value = row.value
                if row.quantity == Quantity.ANGLE:
                    listed_angle = self._weights.get((sensor_id, 0), NO_WEIGHT).reading.imaginary.value
                    value = listed_angle + math.remainder(value - listed_angle, math.tau)
                parts[row.is_imaginary or row.quantity == Quantity.ANGLE] = Scalar(value, row.variance)
            reading = ComplexReading(*parts)
            variance = max(reading.real.variance, covering_variances.get(sensor_id, 0))
            undoubted = reading._replace(real=Scalar(reading.real.value, variance))
            yield _Expectation(sensor_id, rows[0].bus, reading, undoubted, chi_squares[sensor_id])

    def _iterate_injection_expectations(self) -> Iterator[_Expectation]:
        readings = self._builder.collect_appliance_readings()
        sensor_ids, priors = group_power_sensors(self._dataset), compute_priors(self._network, self._model, readings)
        measured_buses = {bus for node_id, bus in self._network.bus_by_node.items() if node_id in sensor_ids}
        for appliance, prior in zip(self._network.appliances, priors, strict=True):
            delivered = readings[appliance.id]
            if not delivered and appliance.bus not in measured_buses:
                listed_ids = (key for key in sensor_ids[appliance.id] if (key, 0) in self._weights)
                delivered = {next(listed_ids, appliance.id): NO_WEIGHT.reading}
            for key, reading in delivered.items():
                probability = self._weights.get((key, 0), NO_WEIGHT).fault_probability
                if self._model.feeder_by_node.get(appliance.node) not in self._incomplete_feeder_ids:
                    expectation = _expect_injection(key, appliance.bus, reading, prior, probability)
                    if self._model.origins.get(key) == "pseudo":
                        expectation = expectation._replace(is_prior=True, chi_square=0)
                    is_first = key == next(iter(delivered))
                    yield _remove_factor(
                        expectation, self._builder.factor_terms.get(appliance.id) if is_first else None
                    )
                elif (
                    appliance.id not in self._listed_terms
                    and probability <= 0.5
                    and all(math.isfinite(part.variance) for part in reading)
                ):
                    yield _Expectation(key, appliance.bus, reading, reading, math.inf)

    def _iterate_shunt_rows(self) -> Iterator[tuple[int, ComplexReading]]:
        for shunt in self._network.shunts:
            if self._is_checked[shunt.bus]:
                probability = self._weights.get((shunt.id, 0), NO_WEIGHT).fault_probability
                yield shunt.id, _expect_shunt_row(shunt, probability)

    def _iterate_node_sensor_rows(self) -> Iterator[tuple[int, ComplexReading]]:
        """The prior of the bus's appliances may replace a rejected or missing component, which is not checked."""
        buses = {appliance.bus for appliance in self._network.appliances if self._is_checked[appliance.bus]}
        for sensor in iterate_elements(self._dataset, *POWER_SENSORS):
            listed, _, probability = self._weights.get((sensor["id"], 0), NO_WEIGHT)
            is_used = self._network.bus_by_node.get(sensor["measured_object"]) in buses and probability <= 0.5
            if is_used and (reading := convert_power_sensor(sensor)):
                parts = zip(reading, listed, strict=True)
                yield (
                    sensor["id"],
                    ComplexReading(*(own if math.isfinite(own.variance) else other for own, other in parts)),
                )

    def _remove_covering_shift(self, key: int, listed: ComplexReading, row: ComplexReading) -> ComplexReading:
        """The variance that covers a voltage's fault comes with a shift of its mean, which is bounded."""
        growth = listed.real.variance - row.real.variance
        if not 0 < growth < math.inf or self._weights[key, 0].fault_probability > 0.5:
            return listed
        limit = MAX_COVERING_SHIFT_SIGMAS * math.sqrt(growth)
        shift = min(max(listed.real.value - row.real.value, -limit), limit)
        return listed._replace(real=Scalar(listed.real.value - shift, listed.real.variance))

    def _compare_rows(self) -> Iterator[Deviation]:
        mean_margins, variance_margins = {}, {}
        rows = ((item.id, item.row) for item in self._expectations)
        for key, row in (*rows, *self._iterate_shunt_rows(), *self._iterate_node_sensor_rows()):
            listed = self._weights.get((key, 0), NO_WEIGHT).reading
            mean_error, variance_ratio = 0 if (key, 0) in self._weights else math.inf, 0.0
            if key in self._covering_variances:
                listed = self._remove_covering_shift(key, listed, row)
            for (value, variance), expected in zip(listed, row, strict=True):
                if math.isfinite(variance):
                    mean_error = max(mean_error, abs(value - expected.value) / math.sqrt(variance))
                    variance_ratio = max(variance_ratio, expected.variance / variance)
            mean_margins[key] = mean_error / MEAN_TOLERANCE_SIGMAS
            variance_margins[key] = (variance_ratio - 1) / VARIANCE_TOLERANCE
        yield _summarize_margins("listed mean", mean_margins, "readings or priors are not listed with their value")
        yield _summarize_margins("listed variance", variance_margins, "readings or priors have too much weight")

    def _check_kept_readings(self) -> Deviation:
        margins, residuals = defaultdict[int, float](float), self._listed.compute_residuals(self._state).tolist()
        for row, residual in zip(self._listed.rows, residuals, strict=True):
            if row.sensor_id is not None and self._is_trusted[row.bus]:
                margins[row.sensor_id] += residual**2 / row.total_variance / SUSPECT_CHI_SQUARE
        return _summarize_margins(
            "kept reading", margins, "contradicted readings keep their weight in a zone that is not suspect"
        )

    def _find_contradicted_priors(self, feeder_ids: dict[int, int]) -> set[int]:
        """Priors that are contradicted together share the squared error of their sum, and take that error likewise.

        So the variance of each is about its own error times the sum of their errors.
        """
        widened_priors = [
            (item.id, item.bus, max(listed.real.variance, listed.imaginary.variance))
            for item in self._expectations
            if item.is_prior
            and _has_larger_variance(listed := self._weights.get((item.id, 0), NO_WEIGHT).reading, item.row)
        ]
        squared_errors = {bus: 0.0 for _, bus, _ in widened_priors}
        chi_squares, error_sums = defaultdict[int, float](float), defaultdict[int, float](float)
        for row in self._documented.rows:
            if row.origin == Origin.BUS and row.bus in squared_errors:
                error = self._own_errors[row.bus].imag if row.is_imaginary else self._own_errors[row.bus].real
                squared_errors[row.bus] += error**2
                chi_squares[feeder_ids[row.bus]] += error**2 / row.variance
        for bus, squared_error in squared_errors.items():
            error_sums[feeder_ids[bus]] += math.sqrt(squared_error)
        return {
            key
            for key, bus, variance in widened_priors
            if chi_squares[feeder_ids[bus]] > CONTRADICTING_CHI_SQUARE
            and variance <= PRIOR_TOLERANCE_FACTOR * math.sqrt(squared_errors[bus]) * error_sums[feeder_ids[bus]]
        }

    def _find_changed_buses(self, residuals: list[float]) -> set[int]:
        """Returns the child bus of each measured branch whose flow differs from the injections beyond it."""
        bus_errors, flow_errors = np.zeros((self._network.bus_count, 2)), defaultdict[int, float](float)
        branch_ids = {item["id"]: item["measured_object"] for item in iterate_elements(self._dataset, *POWER_SENSORS)}
        for row, residual in zip(self._documented.rows, residuals, strict=True):
            if row.origin == Origin.BUS:
                bus_errors[row.bus, int(row.is_imaginary)] += residual
            elif row.sensor_id in branch_ids:
                flow_errors[branch_ids[row.sensor_id]] += abs(residual)
        drift = self._builder.injection_drift
        # The estimator's start point lacks the losses, so they can appear in the residuals of both.
        sums = np.hypot(*drift.sum_subtrees(bus_errors).T) + 2 * drift.sum_losses(self._state)
        return {
            child
            for branch_id, child, variance in drift.iterate_measured_subtrees()
            if (flow_errors[branch_id] + sums[child]) ** 2 >= SUPPORTING_CHI_SQUARE * variance
        }

    def _compute_nominal_residuals(self, residuals: list[float]) -> dict[int, float]:
        """Returns by sensor ID the residual of each magnitude if the branches of its tree had no errors."""
        offsets = self._builder.injection_drift.sum_absorbed_drops(self._state)
        rows = zip(self._documented.rows, residuals, strict=True)
        return {
            row.sensor_id: residual + offsets[row.bus]
            for row, residual in rows
            if row.quantity == Quantity.MAGNITUDE and row.sensor_id is not None
        }

    def _find_drifted_voltages(self) -> set[int]:
        """Returns the held voltages whose variance is within that of the changes that the solution shows."""
        if not (steady_variances := self._builder.compute_held_voltage_variances()):
            return set()
        residuals = self._documented.compute_residuals(self._state).tolist()
        variances = {row.sensor_id: row.variance for row in self._documented.rows if row.quantity == Quantity.MAGNITUDE}
        changed_buses = self._find_changed_buses(residuals)
        limits = {
            key: variances[key] + variance - steady_variances[key]
            for key, variance in self._builder.compute_held_voltage_variances(changed_buses).items()
            if key in variances
        }
        nominal_residuals = self._compute_nominal_residuals(residuals)
        for drift in self._builder.supply_drifts:
            sections, difference = drift.sensor_ids_by_section.values(), drift.compute_difference(nominal_residuals)
            if drift.root in changed_buses or difference**2 >= SUPPORTING_CHI_SQUARE * drift.difference_variance:
                for key in itertools.chain.from_iterable(sections):
                    limits[key] += drift.contradicted_variance
        return {
            key
            for key, limit in limits.items()
            if self._weights.get((key, 0), NO_WEIGHT).reading.real.variance <= (1 + VARIANCE_TOLERANCE) * limit
        }

    def _check_doubted_readings(self) -> Deviation:
        """The injections behind one contradicted flow share its doubt, so each counts by its fault probability."""
        feeder_ids = {bus: self._model.feeder_by_node.get(node, 0) for node, bus in self._network.bus_by_node.items()}
        row_counts, unsupported_counts = Counter[int](), defaultdict[int, float](float)
        supported_ids = self._faulty_ids | self._model.calibration.cause_ids
        supported_ids |= self._find_contradicted_priors(feeder_ids) | self._find_drifted_voltages()
        for key, bus, row, undoubted, chi_square, _ in self._expectations:
            listed, _, probability = self._weights.get((key, 0), NO_WEIGHT)
            row_counts[feeder_ids[bus]] += 1
            is_supported = chi_square >= SUPPORTING_CHI_SQUARE or key in supported_ids
            if _has_larger_variance(listed, undoubted) and not is_supported and self._is_trusted[bus]:
                unsupported_counts[feeder_ids[bus]] += 1 if _has_larger_variance(listed, row) else probability
        margins = {
            key: unsupported_counts[key] / max(MAX_UNSUPPORTED_COUNT, MAX_UNSUPPORTED_SHARE * count)
            for key, count in row_counts.items()
        }
        return _summarize_margins("doubted reading", margins, "feeders doubt many readings that nothing contradicts")

    def _sum_nearby_factors(self) -> dict[Hashable, float]:
        """Returns for each factor the sum of the magnitudes of those of its substation and its neighbors."""
        feeder_by_node, neighbors = self._model.feeder_by_node, defaultdict[int | None, set[int | None]](set)
        for closed in self._network.closed_branches:
            feeder_ids = {feeder_by_node.get(node_id) for node_id in closed.branch.nodes}
            for feeder_id in feeder_ids:
                neighbors[feeder_id] |= feeder_ids
        terms = ((item, self._listed_terms.get(item.id)) for item in self._network.appliances)
        owners = {term.key: feeder_by_node.get(item.node) for item, term in terms if term}
        sums = defaultdict[int | None, float](float)
        for key, feeder_id in owners.items():
            sums[feeder_id] += abs(self._factors[key])
        return {
            key: sum(sums[item] for item in {feeder_id}.union(*(neighbors[other] for other in neighbors[feeder_id])))
            for key, feeder_id in owners.items()
        }

    def _check_load_factors(self) -> Deviation:
        """Those that are contradicted together share their error, like the priors of single appliances."""
        factor_sums, margins = self._sum_nearby_factors(), {}
        for appliance in self._network.appliances:
            listed, expected = self._listed_terms.get(appliance.id), self._builder.factor_terms.get(appliance.id)
            is_complete = self._model.feeder_by_node.get(appliance.node) not in self._incomplete_feeder_ids
            if not (listed and expected and is_complete and self._is_checked[appliance.bus]):
                continue
            stated_variance, squared_error = (
                max(*expected.variances, MIN_FACTOR_VARIANCE),
                abs(self._factors[listed.key]) * factor_sums[listed.key],
            )
            is_contradicted = squared_error > stated_variance
            largest_variance = PRIOR_TOLERANCE_FACTOR * squared_error if is_contradicted else stated_variance
            margins[appliance.id] = (
                max(
                    abs(listed.base / expected.base - 1),
                    stated_variance / min(listed.variances) - 1,
                    max(listed.variances) / largest_variance - 1,
                )
                / VARIANCE_TOLERANCE
            )
        return _summarize_margins(
            "load factor", margins, "priors have a wrong base, or a wrong variance of their factor"
        )

    def _check_certain_readings(self) -> Deviation:
        """A sensor that the calibration calls faulty has a fault probability of 1, and a pseudo value one of 0."""
        margins = {
            key: 2.0 * (self._weights.get((key, 0), NO_WEIGHT).fault_probability != (key in self._faulty_ids))
            for key, *_ in self._expectations
            if key in self._faulty_ids or self._model.origins.get(key) == "pseudo"
        }
        return _summarize_margins("fault probability", margins, "faulty or pseudo readings have the wrong probability")

    def check_widened_buses(self, lower_limits: Weights) -> Deviation:
        """A lower limit of a sigma is at most what the errors of its feeder's readings explain, or an outage."""
        bus_by_node = self._network.bus_by_node
        sigmas = {
            node: math.sqrt(weight.reading.real.variance)
            for (node, leg), weight in lower_limits.items()
            if leg == BUS_LEG and node in bus_by_node and self._is_checked[bus_by_node[node]]
            if self._model.feeder_by_node.get(node) not in self._incomplete_feeder_ids
        }
        rejected_ids = {key for (key, _), weight in self._weights.items() if weight.fault_probability > 0.5}
        widened_buses = {bus_by_node[node] for node, leg in lower_limits if leg == BUS_LEG and node in bus_by_node}
        limits = compute_shift_limits(
            self._documented,
            self._model,
            self._state,
            rejected_ids,
            self._doubted_tie_ids,
            self._suspect_buses,
            widened_buses,
        )
        readings = self._builder.collect_appliance_readings()
        meters = [(item.bus, *entry) for item in self._network.appliances for entry in readings[item.id].items()]
        limits |= dict.fromkeys(find_idle_buses(self._documented, self._model, meters, rejected_ids), OUTAGE_SHIFT_PU)
        margins = {
            node: SHIFT_SIGMA_COUNT * sigma / (SHIFT_TOLERANCE_FACTOR * limit)
            if (limit := limits[bus_by_node[node]])
            else math.inf
            for node, sigma in sigmas.items()
        }
        return _summarize_margins("widened bus", margins, "buses have a wider sigma than any reading's error explains")

    def _find_contradicted_tap_buses(self, variances: FloatArray) -> set[int]:
        """Returns the ends of each tap whose residual contradicts its row's `variances` and its prior fault odds."""
        residuals, contradicted_buses = self._documented.compute_residuals(self._state), set[int]()
        for index, row in enumerate(self._documented.rows):
            if row.origin == Origin.BRANCH and row.is_imaginary:
                branch, buses, *_ = self._network.closed_branches[row.terms[0][0] - self._network.bus_count]
                variance = variances[index - 1] + variances[index]
                variance += self._model.tolerances.tap_fault * branch.tap_step**2
                squared_residual = residuals[index - 1] ** 2 + residuals[index] ** 2
                if branch.tap_step and squared_residual > CONTRADICTING_CHI_SQUARE * variance:
                    contradicted_buses.update(buses)
        return contradicted_buses

    def _compare_branches(self) -> Deviation:
        problem, ratios = self._documented, {}
        root = problem.compute_covariance_root(self._state, 0 * problem.equipment_errors.fault_odds)
        variances = (root @ root.T).diagonal()
        contradicted_buses = self._find_contradicted_tap_buses(variances)
        for index, row in enumerate(problem.rows):
            if row.origin == Origin.BRANCH and row.is_imaginary and self._is_checked[row.bus]:
                branch, buses, *_ = self._network.closed_branches[row.terms[0][0] - self._network.bus_count]
                if buses[0] == buses[1]:  # Closed links join its ends, so the estimator has no row for it.
                    continue
                listed = self._weights.get((branch.id, branch.leg), NO_WEIGHT)
                squared_voltage = abs(self._state[row.bus]) ** 2
                variance = (variances[index - 1] + variances[index]) * squared_voltage
                # Only a tap whose step the other rows could not show has this further variance.
                probability = min(listed.fault_probability, self._model.tolerances.tap_fault)
                squared_step = (branch.tap_step * squared_voltage) ** 2
                tap_variance = probability * squared_step
                # A tap that keeps its prior probability is such a tap.
                odds = self._model.tolerances.tap_fault
                is_unmeasured = math.isclose(listed.fault_probability, odds / (1 + odds), rel_tol=UNTESTED_TOLERANCE)
                extras = [tap_variance] if is_unmeasured else [0, tap_variance]
                # A contradicted tap, and one in parallel, can stay in doubt whatever their last fault probability.
                # That widens only the real component of the row.
                if contradicted_buses.issuperset(buses) and listed.total_variance > variance + tap_variance:
                    extras.append(min(listed.total_variance - variance, listed.reading.real.variance, squared_step))
                candidates = [math.sqrt(listed.total_variance / (variance + extra)) for extra in extras]
                ratios[branch.id] = min(candidates, key=lambda ratio: abs(ratio - 1))
        wrong_ids = [key for key, ratio in ratios.items() if math.isinf(ratio)]
        wrong_ids += [branch.id for branch in self._network.open_branches if (branch.id, branch.leg) in self._weights]
        if wrong_ids:
            message = f"branch {wrong_ids[0]} is open and listed, or closed and not listed"
            return Deviation("listed branch", len(ratios), math.inf, message)
        # A single branch's ratio depends on the current that its zone has assumed.
        has_median = len(ratios) >= (MIN_BRANCH_COUNT_BESIDE_STALE_ZONES if self._model.stale_node_ids else 1)
        median = float(np.median(list(ratios.values()))) if has_median else 1
        message = f"the median branch has {median:.3g} times its documented standard deviation"
        return Deviation("listed branch", len(ratios), abs(median - 1) / BRANCH_SIGMA_TOLERANCE, message)

    def _check_disputed_branches(self) -> Deviation:
        """The reference follows a branch's mean, so only a measured branch between two feeders may have one."""
        sensors = iterate_elements(self._dataset, *POWER_SENSORS, *CURRENT_SENSORS)
        measured_ids = {sensor["measured_object"] for sensor in sensors if (sensor["id"], 0) in self._weights}
        margins: dict[int, float] = {}
        for branch, *_ in self._network.closed_branches:
            if self._weights.get((branch.id, branch.leg), NO_WEIGHT).is_disputed_branch:
                feeder_ids = {self._model.feeder_by_node.get(node_id) for node_id in branch.nodes}
                margins[branch.id] = 0 if branch.id in measured_ids and len(feeder_ids) > 1 else math.inf
        return _summarize_margins("disputed branch", margins, "branches have a mean, but no flow to dispute")

    def list_deviations(self) -> list[Deviation]:
        return [
            *self._compare_rows(),
            self._check_kept_readings(),
            self._check_doubted_readings(),
            self._check_load_factors(),
            self._check_certain_readings(),
            self.check_widened_buses(self._weights),
            self._compare_branches(),
            self._check_disputed_branches(),
        ]
