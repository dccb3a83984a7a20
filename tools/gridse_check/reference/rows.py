"""Reduces the sensors, buses and branches of a dataset to the scalar rows of the problem."""

import cmath
import math
from collections import defaultdict
from collections.abc import Iterator
from enum import Enum, IntEnum, auto
from typing import NamedTuple

from gridse_check.reference import readings
from gridse_check.reference.branches import BranchKind
from gridse_check.reference.dataset import CURRENT_SENSORS, POWER_SENSORS, VOLTAGE_SENSORS, Dataset, iterate_elements
from gridse_check.reference.error_model import ErrorModel
from gridse_check.reference.network import NODE_TERMINAL, SHUNT_TERMINAL, Network, Terms
from gridse_check.reference.priors import ReadingsBySensor, compute_appliance_powers
from gridse_check.reference.readings import ComplexReading, Scalar

MAX_DIRECT_VOLTAGE = 1e3
FIXED_VOLTAGE_SIGMA_PU = 1e-10
# Fractions of the capacity.
MIN_BUS_SIGMA = 1e-5
MIN_BRANCH_SIGMA = 1e-4
STALE_FLOW_SIGMA = 0.25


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
    ANGLE_REFERENCE = auto()


class Row(NamedTuple):
    """One real equation. A variance of 0 makes it an exact constraint."""

    origin: Origin
    quantity: Quantity
    bus: int
    terms: Terms
    value: float
    variance: float
    is_imaginary: bool = False
    sensor_id: int | None = None

    @property
    def needs_voltage_phasor(self) -> bool:
        return self.quantity == Quantity.LINEAR and self.origin == Origin.SENSOR


def _split_reading(origin: Origin, quantity: Quantity, bus: int, terms: Terms, reading: ComplexReading) -> list[Row]:
    rows = [Row(origin, quantity, bus, terms, *part, is_imaginary=index == 1) for index, part in enumerate(reading)]
    return [row for row in rows if math.isfinite(row.variance)]


def _create_zero(sigma: float) -> ComplexReading:
    return ComplexReading(Scalar(0, sigma**2), Scalar(0, sigma**2))


class RowBuilder:
    """Attributes:
    is_live: Whether each bus is energized and not stale.
    branches: The closed branches with a live end. Each has two rows, in this order.
    """

    def __init__(self, dataset: Dataset, network: Network, model: ErrorModel) -> None:
        self._dataset, self._network, self._model = dataset, network, model
        self.is_live = network.is_energized & ~network.select_buses(model.stale_node_ids)
        self.branches = [item for item in network.closed_branches if any(self.is_live[bus] for bus in item.buses)]

    def _add_instrument_error(self, reading: ComplexReading) -> ComplexReading:
        error = _create_zero(self._model.tolerances.instrument * abs(reading.value))
        return readings.sum_readings([(1, reading), (1, error)])

    def _iterate_voltage_rows(self) -> Iterator[Row]:
        for sensor in iterate_elements(self._dataset, *VOLTAGE_SENSORS):
            node = sensor["measured_object"]
            bus, rated_voltage = self._network.bus_by_node[node], self._network.rated_voltages[node]
            reading = readings.convert_voltage_sensor(sensor, rated_voltage)
            if not reading or not self.is_live[bus] or sensor["id"] in self._model.rejected_sensor_ids:
                continue
            variance = reading.variance + (rated_voltage > MAX_DIRECT_VOLTAGE) * self._model.tolerances.instrument**2
            yield Row(Origin.SENSOR, Quantity.MAGNITUDE, bus, [], reading.magnitude, variance, sensor_id=sensor["id"])
            if reading.angle is not None:
                yield Row(Origin.SENSOR, Quantity.ANGLE, bus, [], reading.angle, variance, sensor_id=sensor["id"])

    def _iterate_fixed_rows(self) -> Iterator[Row]:
        for node_id, voltage in self._model.fixed_voltages.items():
            if self._network.is_energized[bus := self._network.bus_by_node[node_id]]:
                yield Row(Origin.SENSOR, Quantity.MAGNITUDE, bus, [], abs(voltage), FIXED_VOLTAGE_SIGMA_PU**2)
                yield Row(Origin.SENSOR, Quantity.ANGLE, bus, [], cmath.phase(voltage), FIXED_VOLTAGE_SIGMA_PU**2)

    def _iterate_terminal_rows(self) -> Iterator[Row]:
        for sensor in iterate_elements(self._dataset, *POWER_SENSORS, *CURRENT_SENSORS):
            terminal = self._network.terminals.get((sensor["measured_object"], sensor["measured_terminal_type"]))
            if not terminal or sensor["id"] in self._model.rejected_sensor_ids:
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
                if sensor["measured_terminal_type"] != SHUNT_TERMINAL:
                    reading = self._add_instrument_error(reading)
                for row in _split_reading(Origin.SENSOR, quantity, bus, current, reading):
                    yield row._replace(sensor_id=sensor["id"])

    def _iterate_bus_rows(self) -> Iterator[Row]:
        """Eliminates the appliances' powers, which leaves their sum with the sum of their variances."""
        network, model = self._network, self._model
        source_ids = {appliance.id for appliance in network.appliances if appliance.is_source}
        readings_by_bus = defaultdict(list)
        readings_by_element: defaultdict[int, ReadingsBySensor] = defaultdict(dict)
        for sensor in iterate_elements(self._dataset, *POWER_SENSORS):
            if not (reading := readings.convert_power_sensor(sensor)):
                continue
            element_id = sensor["measured_object"]
            if sensor["measured_terminal_type"] != NODE_TERMINAL:
                reading = self._add_instrument_error(reading) if element_id in source_ids else reading
                readings_by_element[element_id][sensor["id"]] = reading
            elif sensor["id"] not in model.rejected_sensor_ids:
                readings_by_bus[network.bus_by_node[element_id]].append(reading)
        signed_powers = defaultdict(list)
        powers = compute_appliance_powers(network, model, readings_by_element)
        for appliance, power in zip(network.appliances, powers, strict=True):
            # A prior never acts beside a node's reading.
            if readings_by_bus.get(appliance.bus) and not readings_by_element[appliance.id]:
                power = ComplexReading(readings.ABSENT, readings.ABSENT)
            signed_powers[appliance.bus].append((appliance.sign, power))
        for bus in self.is_live.nonzero()[0].tolist():
            quantity, total = Quantity.LINEAR, _create_zero(model.has_priors * MIN_BUS_SIGMA * network.capacities[bus])
            if bus in signed_powers:
                quantity = Quantity.POWER
                total = readings.average_readings([readings.sum_readings(signed_powers[bus]), *readings_by_bus[bus]])
            yield from _split_reading(Origin.BUS, quantity, bus, network.injections[bus], total)

    def _iterate_branch_rows(self) -> Iterator[Row]:
        for branch, buses, state_index, end_currents in self.branches:
            impedance = 1 / branch.model.series
            floor = _create_zero(self._model.has_priors * MIN_BRANCH_SIGMA * branch.capacity * abs(impedance))
            impedance += (branch.kind == BranchKind.LINE) * self._model.tolerances.resistance * impedance.real
            terms = [(state_index, impedance), (buses[0], -1 / branch.model.ratio), (buses[1], 1)]
            yield from _split_reading(Origin.BRANCH, Quantity.LINEAR, buses[1], terms, floor)
            for bus, current in zip(buses, end_currents, strict=True):
                if self._model.has_priors and not self.is_live[bus]:
                    prior = _create_zero(STALE_FLOW_SIGMA * branch.capacity)
                    yield from _split_reading(Origin.STALE_ZONE, Quantity.POWER, bus, current, prior)

    def build_rows(self) -> list[Row]:
        """The dataset must have no branch or shunt readings of stale zones."""
        sensor_rows = [*self._iterate_voltage_rows(), *self._iterate_fixed_rows(), *self._iterate_terminal_rows()]
        return [*sensor_rows, *self._iterate_bus_rows(), *self._iterate_branch_rows()]
