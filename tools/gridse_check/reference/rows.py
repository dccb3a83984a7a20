"""Reduces the sensors, buses and branches of a dataset to the scalar rows of the problem."""

import cmath
import functools
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Container, Hashable, Iterator, Set
from enum import Enum, IntEnum, auto
from typing import NamedTuple

from gridse_check.reference import readings
from gridse_check.reference.branches import BRANCH_TERMINALS, BranchKind
from gridse_check.reference.dataset import (
    CURRENT_SENSORS,
    POWER_SENSORS,
    VOLTAGE_SENSORS,
    Dataset,
    Element,
    iterate_elements,
)
from gridse_check.reference.drift import (
    InjectionDrift,
    SupplyDrift,
    VoltageRow,
    compute_injection_drifts,
    iterate_supply_drifts,
)
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.load_factors import FactorTerm, compute_factor_terms, find_listed_term
from gridse_check.reference.network import NODE_TERMINAL, SHUNT_TERMINAL, Network, Terms, find_feeder_end
from gridse_check.reference.priors import ReadingsBySensor, compute_appliance_powers, compute_priors, limit_variances
from gridse_check.reference.readings import ComplexReading, Scalar
from gridse_check.reference.weights import NO_WEIGHT, TIE_LEG, Weight, Weights

MAX_DIRECT_VOLTAGE = 1e3
MIN_POSSIBLE_VOLTAGE_PU, MAX_POSSIBLE_VOLTAGE_PU = 0.05, 1.5
FIXED_VOLTAGE_SIGMA_PU = 1e-10
# Fractions of the capacity.
MIN_BUS_SIGMA = 1e-5
MIN_BRANCH_SIGMA = 1e-4
STALE_FLOW_SIGMA = 0.25
TIE_FLOW_SIGMA = 0.4

_SignedPower = tuple[int, int, ComplexReading]
"""The bus, the sign and the power of an appliance."""


class Quantity(IntEnum):
    """A function of the voltage U of a row's bus and the value I of its terms."""

    MAGNITUDE = 0  # |U|
    ANGLE = 1  # arg(U)
    POWER = 2  # U conj(I)
    LOCAL_CURRENT = 3  # U conj(I) / |U|
    LINEAR = 4  # I
    CURRENT_MAGNITUDE = 5  # |I|


class Origin(Enum):
    SENSOR = auto()
    BUS = auto()
    BRANCH = auto()
    STALE_ZONE = auto()
    TIE = auto()
    ANGLE_REFERENCE = auto()


class Row(NamedTuple):
    """One real equation. A variance of 0 makes it an exact constraint.

    `shared_errors` has the key of each further error that other rows share, and its effect at one sigma. The start
    sweep takes the rows as independent, and adds `independent_variance` for their load factors.
    """

    origin: Origin
    quantity: Quantity
    bus: int
    terms: Terms
    value: float
    variance: float
    is_imaginary: bool = False
    sensor_id: int | None = None
    shared_errors: tuple[tuple[Hashable, float], ...] = ()
    independent_variance: float = 0

    @property
    def total_variance(self) -> float:
        return self.variance + sum(effect**2 for _, effect in self.shared_errors)

    @property
    def needs_voltage_phasor(self) -> bool:
        return self.quantity == Quantity.LINEAR and self.origin == Origin.SENSOR


def _split_reading(origin: Origin, quantity: Quantity, bus: int, terms: Terms, reading: ComplexReading) -> list[Row]:
    rows = [Row(origin, quantity, bus, terms, *part, is_imaginary=index == 1) for index, part in enumerate(reading)]
    return [row for row in rows if math.isfinite(row.variance)]


def _add_load_factors(row: Row, terms: list[FactorTerm]) -> Row:
    variance = sum(term.independent_variance for term in terms)
    effects = (effect for term in terms for effect in term.list_effects(is_imaginary=row.is_imaginary))
    return row._replace(variance=row.variance - variance, shared_errors=tuple(effects), independent_variance=variance)


def _create_zero(sigma: float) -> ComplexReading:
    return ComplexReading(Scalar(0, sigma**2), Scalar(0, sigma**2))


def _create_listed_branch_rows(terms: Terms, weight: Weight) -> tuple[Row, Row]:
    """The list has conj(V_to) times the branch's equation. These rows are the conjugate of that."""
    (real, imaginary), to_bus, mean = weight.reading, terms[2][0], 0j
    if weight.is_disputed_branch:
        terms, mean = [(terms[0][0], 0), *terms[1:]], weight.reading.value
    key, real_effect = terms[0][0], math.sqrt(real.variance)
    effect, equation = -weight.covariance / real_effect, (Origin.BRANCH, Quantity.POWER, to_bus, terms)
    own_variance = max(imaginary.variance - effect**2, 0)
    return (
        Row(*equation, mean.real, 0, shared_errors=((key, real_effect),)),
        Row(*equation, -mean.imag, own_variance, is_imaginary=True, shared_errors=((key, effect),)),
    )


def group_power_sensors(dataset: Dataset) -> defaultdict[int, list[int]]:
    """Returns their IDs by the ID of the measured element."""
    sensor_ids = defaultdict(list)
    for sensor in iterate_elements(dataset, *POWER_SENSORS):
        sensor_ids[sensor["measured_object"]].append(sensor["id"])
    return sensor_ids


class RowBuilder:
    """Attributes:
    is_live: Whether each bus is energized and not stale.
    branches: The closed branches with a live end. Each has two rows, in this order.
    """

    def __init__(self, dataset: Dataset, network: Network, model: ErrorModel) -> None:
        self._dataset, self._network, self._model = dataset, network, model
        self.is_live = network.is_energized & ~network.select_buses(model.stale_node_ids)
        self.branches = [item for item in network.closed_branches if any(self.is_live[bus] for bus in item.buses)]

    def _select_reading(self, sensor_id: int, reading: ComplexReading | None) -> ComplexReading:
        """Returns the mean and the variances with which a sensor enters the problem."""
        if self._model.weights is not None:
            return self._model.weights.get((sensor_id, 0), NO_WEIGHT).reading
        return reading if reading and sensor_id not in self._model.rejected_sensor_ids else NO_WEIGHT.reading

    def _add_shunt_error(self, row: Row, shunt_id: int) -> Row:
        """A shunt's sensor and its bus share the power that it consumes beyond its admittance."""
        if not self._model.weights or (shunt_id, 0) not in self._model.weights:
            return row
        mean, variance = self._model.weights[shunt_id, 0].reading[row.is_imaginary]
        error = (shunt_id, row.is_imaginary), math.sqrt(variance)
        return row._replace(quantity=Quantity.POWER, value=row.value - mean, shared_errors=(*row.shared_errors, error))

    def _get_instrument_tolerance(self, sensor: Element) -> float:
        tolerances = self._model.tolerances
        return tolerances.calibrated_instrument if sensor.get("has_bias") else tolerances.instrument

    def _add_instrument_error(self, sensor: Element, reading: ComplexReading) -> ComplexReading:
        error = _create_zero(self._get_instrument_tolerance(sensor) * abs(reading.value))
        return readings.sum_readings([(1, reading), (1, error)])

    @functools.cached_property
    def _injection_drifts(self) -> dict[int, float]:
        return compute_injection_drifts(self._network, self._model, self._stated_appliance_readings)

    def _iterate_voltage_readings(self) -> Iterator[tuple[VoltageRow, readings.VoltageReading]]:
        for sensor in iterate_elements(self._dataset, *VOLTAGE_SENSORS):
            node = sensor["measured_object"]
            bus, rated_voltage = self._network.bus_by_node[node], self._network.rated_voltages[node]
            reading = readings.convert_voltage_sensor(sensor, rated_voltage)
            if reading and self.is_live[bus]:
                tolerance = (rated_voltage > MAX_DIRECT_VOLTAGE) * self._get_instrument_tolerance(sensor)
                yield VoltageRow(sensor["id"], bus, reading.variance + tolerance**2), reading

    @functools.cached_property
    def supply_drifts(self) -> list[SupplyDrift]:
        faulty_ids = {item["id"] for item in iterate_elements(self._dataset, *VOLTAGE_SENSORS) if item.get("faulty")}
        rows = [
            row
            for row, reading in self._iterate_voltage_readings()
            if row.sensor_id not in faulty_ids
            and MIN_POSSIBLE_VOLTAGE_PU <= reading.magnitude <= MAX_POSSIBLE_VOLTAGE_PU
        ]
        return list(iterate_supply_drifts(self._network, self._model, rows))

    @functools.cached_property
    def injection_drift(self) -> InjectionDrift:
        flow_variances: dict[int, float] = {}
        for sensor in iterate_elements(self._dataset, *POWER_SENSORS):
            is_measured = sensor["id"] not in self._model.origins and not sensor.get("faulty")
            reading = readings.convert_power_sensor(sensor)
            if reading and is_measured and sensor["measured_terminal_type"] in BRANCH_TERMINALS:
                variance = sum(part.variance for part in self._add_instrument_error(sensor, reading)) / 2
                if variance < flow_variances.get(sensor["measured_object"], math.inf):
                    flow_variances[sensor["measured_object"]] = variance
        return InjectionDrift(self._network, self._model, self._stated_appliance_readings, flow_variances)

    def compute_held_voltage_variances(self, changed_buses: Set[int] = frozenset()) -> dict[int, float]:
        """Returns the further variances by sensor ID. The flow above each of `changed_buses` shows a change."""
        rows = [row for row, _ in self._iterate_voltage_readings() if self._model.origins.get(row.sensor_id) == "held"]
        if not rows:
            return {}
        bus_variances = self.injection_drift.compute_variances([row.bus for row in rows], changed_buses)
        variances = {row.sensor_id: self._model.tolerances.held_voltage**2 + bus_variances[row.bus] for row in rows}
        for drift in self.supply_drifts:
            for sensor_id in itertools.chain.from_iterable(drift.sensor_ids_by_section.values()):
                variances[sensor_id] += drift.variance
        return variances

    def _iterate_voltage_rows(self) -> Iterator[Row]:
        held_variances = self.compute_held_voltage_variances()
        for (sensor_id, bus, stated_variance), reading in self._iterate_voltage_readings():
            variance = stated_variance + held_variances.get(sensor_id, 0)
            angle = readings.ABSENT if reading.angle is None else Scalar(reading.angle, variance)
            parts = self._select_reading(sensor_id, ComplexReading(Scalar(reading.magnitude, variance), angle))
            for quantity, part in zip((Quantity.MAGNITUDE, Quantity.ANGLE), parts, strict=True):
                if math.isfinite(part.variance):
                    yield Row(Origin.SENSOR, quantity, bus, [], *part, sensor_id=sensor_id)

    def _iterate_fixed_rows(self) -> Iterator[Row]:
        for node_id, voltage in self._model.fixed_voltages.items():
            if self._network.is_energized[bus := self._network.bus_by_node[node_id]]:
                yield Row(Origin.SENSOR, Quantity.MAGNITUDE, bus, [], abs(voltage), FIXED_VOLTAGE_SIGMA_PU**2)
                yield Row(Origin.SENSOR, Quantity.ANGLE, bus, [], cmath.phase(voltage), FIXED_VOLTAGE_SIGMA_PU**2)

    def _iterate_terminal_rows(self) -> Iterator[Row]:
        bypassed_ids = {item.branch.id for item in self._network.closed_branches if item.buses[0] == item.buses[1]}
        for sensor in iterate_elements(self._dataset, *POWER_SENSORS, *CURRENT_SENSORS):
            terminal = self._network.terminals.get((sensor["measured_object"], sensor["measured_terminal_type"]))
            if not terminal or (self._model.has_priors and sensor["measured_object"] in bypassed_ids):
                continue
            bus, rated_voltage, current = terminal
            if "angle_measurement_type" not in sensor:
                quantity, reading = Quantity.POWER, readings.convert_power_sensor(sensor)
            elif "i_angle_measured" not in sensor:
                quantity = Quantity.CURRENT_MAGNITUDE
                reading = readings.convert_current_magnitude(sensor, rated_voltage)
            else:
                is_global = sensor["angle_measurement_type"] == readings.GLOBAL_ANGLE
                quantity = Quantity.LINEAR if is_global else Quantity.LOCAL_CURRENT
                reading = readings.convert_current_sensor(sensor, rated_voltage)
            if reading and self._network.is_energized[bus]:
                is_shunt = sensor["measured_terminal_type"] == SHUNT_TERMINAL
                reading = self._select_reading(
                    sensor["id"], reading if is_shunt else self._add_instrument_error(sensor, reading)
                )
                for row in _split_reading(Origin.SENSOR, quantity, bus, current, reading):
                    row = row._replace(sensor_id=sensor["id"])
                    yield self._add_shunt_error(row, sensor["measured_object"]) if is_shunt else row

    def collect_appliance_readings(self) -> defaultdict[int, ReadingsBySensor]:
        """Returns them by appliance ID, rejected ones included."""
        result: defaultdict[int, ReadingsBySensor] = defaultdict(dict)
        for element_id, stated_readings in self._stated_appliance_readings.items():
            for sensor_id, reading in stated_readings.items():
                if drift := self._injection_drifts.get(sensor_id):
                    reading = readings.sum_readings([(1, reading), (1, _create_zero(math.sqrt(drift)))])
                result[element_id][sensor_id] = reading
        return result

    @functools.cached_property
    def _stated_appliance_readings(self) -> defaultdict[int, ReadingsBySensor]:
        is_source = {appliance.id: appliance.is_source for appliance in self._network.appliances}
        result: defaultdict[int, ReadingsBySensor] = defaultdict(dict)
        for sensor in iterate_elements(self._dataset, *POWER_SENSORS):
            element_id = sensor["measured_object"]
            if element_id in is_source and (reading := readings.convert_power_sensor(sensor)):
                result[element_id][sensor["id"]] = (
                    self._add_instrument_error(sensor, reading) if is_source[element_id] else reading
                )
        if self._model.has_priors and self._model.fits_priors:
            limit_variances(self._network, self._model, result)
        return result

    def _iterate_own_powers(self, measured_buses: Container[int]) -> Iterator[_SignedPower]:
        readings_by_appliance = self.collect_appliance_readings()
        powers = compute_appliance_powers(self._network, self._model, readings_by_appliance)
        for appliance, power in zip(self._network.appliances, powers, strict=True):
            # A prior never acts beside a node's reading.
            has_row = appliance.bus not in measured_buses or readings_by_appliance[appliance.id]
            yield appliance.bus, appliance.sign, power if has_row else NO_WEIGHT.reading

    def _iterate_listed_powers(self, weights: Weights) -> Iterator[_SignedPower]:
        sensor_ids = group_power_sensors(self._dataset)
        for appliance in self._network.appliances:
            keys = ((element_id, 0) for element_id in (appliance.id, *sensor_ids[appliance.id]))
            powers = [weights[key].reading for key in keys if key in weights]
            yield appliance.bus, appliance.sign, readings.average_readings(powers)

    @functools.cached_property
    def factor_terms(self) -> dict[int, FactorTerm]:
        """By the ID of the appliance, or of a node whose sensor stands for its appliances."""
        network, model = self._network, self._model
        if model.weights is None:
            if not (model.has_priors and model.fits_priors):
                return {}
            delivered = self.collect_appliance_readings()
            return compute_factor_terms(network, model, delivered, compute_priors(network, model, delivered))
        node_ids = {item.id: item.node for item in network.appliances} | {
            item.node: item.node for item in network.appliances
        }
        sensor_ids = group_power_sensors(self._dataset)
        return {
            element_id: term
            for element_id, node_id in node_ids.items()
            for key in (element_id, *sensor_ids[element_id])
            if (term := find_listed_term(model.weights, key, model.feeder_by_node.get(node_id)))
        }

    def _group_factor_terms(self) -> defaultdict[int, list[FactorTerm]]:
        """Returns those of each bus's injection."""
        signs = {item.id: (item.bus, item.sign) for item in self._network.appliances}
        terms = defaultdict(list)
        for element_id, term in self.factor_terms.items():
            bus, sign = signs.get(element_id) or (self._network.bus_by_node[element_id], 1)
            terms[bus].append(term._replace(base=sign * term.base))
        return terms

    def _find_disputing_buses(self) -> set[int]:
        """The feeder that disputes a flow says nothing about it, so its bus at that branch has no row."""
        weights, feeder_by_node, buses = self._model.weights or {}, self._model.feeder_by_node, set[int]()
        for branch, end_buses, *_ in self.branches:
            if weights.get((branch.id, branch.leg), NO_WEIGHT).is_disputed_branch:
                end = find_feeder_end([feeder_by_node.get(node) for node in branch.nodes], self._network.bus_by_node)
                sensors = iterate_elements(self._dataset, *POWER_SENSORS, *CURRENT_SENSORS)
                tie_ends = (
                    item["measured_terminal_type"] == 1 for item in sensors if item["measured_object"] == branch.id
                )
                buses.update(end_buses[end] for end in (tie_ends if end is None else [end]))
        return buses

    def iterate_bus_rows(self) -> Iterator[Row]:
        """Eliminates the appliances' powers, which leaves their sum with the sum of their variances."""
        network, model, weights = self._network, self._model, self._model.weights
        node_readings, signed_powers, shunt_ids = defaultdict(list), defaultdict(list), defaultdict(list)
        for sensor in iterate_elements(self._dataset, *POWER_SENSORS):
            if sensor["measured_terminal_type"] == NODE_TERMINAL:
                reading = self._select_reading(sensor["id"], readings.convert_power_sensor(sensor))
                if reading != NO_WEIGHT.reading:
                    node_readings[network.bus_by_node[sensor["measured_object"]]].append(reading)
        powers = self._iterate_own_powers(node_readings) if weights is None else self._iterate_listed_powers(weights)
        for bus, sign, power in powers:
            signed_powers[bus].append((sign, power))
        for shunt in network.shunts:
            shunt_ids[shunt.bus].append(shunt.id)
        factor_terms = self._group_factor_terms()
        for bus in sorted(set(self.is_live.nonzero()[0].tolist()) - self._find_disputing_buses()):
            quantity, total = Quantity.LINEAR, _create_zero(model.has_priors * MIN_BUS_SIGMA * network.capacities[bus])
            if bus in signed_powers:
                quantity, total = Quantity.POWER, readings.sum_readings(signed_powers[bus])
            equation, terms = (Origin.BUS, quantity, bus, network.injections[bus]), factor_terms[bus]
            node_total = readings.average_readings(node_readings[bus] if bus in signed_powers else [])
            if terms and math.isfinite(total.real.variance):
                # The factors act on the appliances, and not on the reading of their sum.
                rows = [_add_load_factors(row, terms) for row in _split_reading(*equation, total)]
                rows += _split_reading(*equation, node_total)
            else:
                total = readings.average_readings([total, node_total]) if bus in signed_powers else total
                listed_terms = terms if weights is not None else []
                rows = [_add_load_factors(row, listed_terms) for row in _split_reading(*equation, total)]
            for row in rows:
                yield functools.reduce(self._add_shunt_error, shunt_ids.get(bus, ()), row)

    def _iterate_branch_rows(self) -> Iterator[Row]:
        for branch, buses, state_index, end_currents in self.branches:
            impedance = 1 / branch.model.series
            floor = _create_zero(self._model.has_priors * MIN_BRANCH_SIGMA * branch.capacity * abs(impedance))
            impedance += (branch.kind == BranchKind.LINE) * self._model.tolerances.resistance * impedance.real
            terms = [(state_index, impedance), (buses[0], -1 / branch.model.ratio), (buses[1], 1)]
            if self._model.weights and (weight := self._model.weights.get((branch.id, branch.leg))):
                yield from _create_listed_branch_rows(terms, weight)
            else:
                yield from _split_reading(Origin.BRANCH, Quantity.LINEAR, buses[1], terms, floor)
            for bus, current in zip(buses, end_currents, strict=True):
                if self._model.has_priors and not self.is_live[bus]:
                    prior = _create_zero(STALE_FLOW_SIGMA * branch.capacity)
                    yield from _split_reading(Origin.STALE_ZONE, Quantity.POWER, bus, current, prior)

    def _iterate_tie_rows(self) -> Iterator[Row]:
        """Without listed weights, a tie is an unmeasured branch between two feeders that has the ID of neither."""
        network = self._network
        source_counts = Counter(network.source_buses[item.bus] for item in network.appliances if item.is_source)
        model, sensors = self._model, iterate_elements(self._dataset, *POWER_SENSORS, *CURRENT_SENSORS)
        measured_ids = {
            sensor["measured_object"] for sensor in sensors if sensor["id"] not in model.rejected_sensor_ids
        }
        for branch, buses, state_index, _ in self.branches:
            feeder_ids = {model.feeder_by_node.get(node) for node in branch.nodes} - {None}
            is_tie = len(feeder_ids) > 1 and branch.id not in feeder_ids and branch.id not in measured_ids
            is_tie &= source_counts[network.source_buses.get(buses[0], -1)] > 1
            if model.weights is not None:
                is_tie = (branch.id, TIE_LEG) in model.weights
            if is_tie and model.has_priors and all(self.is_live[bus] for bus in buses):
                prior = _create_zero(TIE_FLOW_SIGMA * branch.capacity)
                yield from _split_reading(Origin.TIE, Quantity.LINEAR, buses[1], [(state_index, 1)], prior)

    def list_sensor_rows(self) -> list[Row]:
        """Returns the rows of the voltage, flow and current readings."""
        return [*self._iterate_voltage_rows(), *self._iterate_terminal_rows()]

    def build_rows(self) -> list[Row]:
        """The dataset must have no branch or shunt readings of stale zones."""
        return [
            *self.list_sensor_rows(),
            *self._iterate_fixed_rows(),
            *self.iterate_bus_rows(),
            *self._iterate_branch_rows(),
            *self._iterate_tie_rows(),
        ]
