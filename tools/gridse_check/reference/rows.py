"""Reduces the sensors of a dataset to the scalar rows of the WLS problem."""

from collections import defaultdict
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

from gridse_check.reference import readings
from gridse_check.reference.dataset import CURRENT_SENSORS, POWER_SENSORS, VOLTAGE_SENSORS, Dataset, iterate_elements
from gridse_check.reference.network import NODE_TERMINAL, AdmittanceRow, Network
from gridse_check.reference.readings import ComplexReading, Scalar


class Quantity(IntEnum):
    """A function of the voltage U of a row's bus and the current I that its admittances give."""

    MAGNITUDE = 0  # |U|
    ANGLE = 1  # arg(U)
    POWER = 2  # U conj(I)
    LOCAL_CURRENT = 3  # U conj(I) / |U|
    GLOBAL_CURRENT = 4  # I


class Row(NamedTuple):
    """One real equation. A variance of 0 makes it an exact constraint."""

    quantity: Quantity
    bus: int
    admittances: AdmittanceRow
    value: float
    variance: float
    is_imaginary: bool = False

    @property
    def measures_magnitude(self) -> bool:
        """True for a voltage magnitude, and for the power of a shunt or of a charged line whose ends are one bus."""
        if self.quantity == Quantity.POWER and all(bus == self.bus for bus, _ in self.admittances):
            return sum(admittance for _, admittance in self.admittances) != 0
        return self.quantity == Quantity.MAGNITUDE

    @property
    def needs_voltage_phasor(self) -> bool:
        return self.quantity == Quantity.GLOBAL_CURRENT and self.variance > 0


def _split_reading(quantity: Quantity, bus: int, admittances: AdmittanceRow, reading: ComplexReading) -> Iterator[Row]:
    yield Row(quantity, bus, admittances, *reading.real)
    yield Row(quantity, bus, admittances, *reading.imaginary, is_imaginary=True)


def _iterate_voltage_rows(dataset: Dataset, network: Network) -> Iterator[Row]:
    readings_by_bus = defaultdict(list)
    for sensor in iterate_elements(dataset, *VOLTAGE_SENSORS):
        node = sensor["measured_object"]
        if reading := readings.convert_voltage_sensor(sensor, network.rated_voltages[node]):
            readings_by_bus[network.bus_by_node[node]].append(reading)
    for bus, bus_readings in readings_by_bus.items():
        magnitude, angle, variance = readings.average_voltages(bus_readings)
        yield Row(Quantity.MAGNITUDE, bus, [], magnitude, variance)
        if angle is not None:
            yield Row(Quantity.ANGLE, bus, [], angle, variance)


def _iterate_terminal_rows(dataset: Dataset, network: Network) -> Iterator[Row]:
    readings_by_terminal = defaultdict(list)
    for sensor in iterate_elements(dataset, *POWER_SENSORS, *CURRENT_SENSORS):
        key = sensor["measured_object"], sensor["measured_terminal_type"]
        if key not in network.terminals:
            continue
        if "angle_measurement_type" in sensor:
            is_global = sensor["angle_measurement_type"] == readings.GLOBAL_ANGLE
            quantity = Quantity.GLOBAL_CURRENT if is_global else Quantity.LOCAL_CURRENT
            reading = readings.convert_current_sensor(sensor, network.terminals[key].rated_voltage)
        else:
            quantity, reading = Quantity.POWER, readings.convert_power_sensor(sensor)
        if reading:
            readings_by_terminal[key, quantity].append(reading)
    for (key, quantity), terminal_readings in readings_by_terminal.items():
        bus, _, admittances = network.terminals[key]
        yield from _split_reading(quantity, bus, admittances, readings.average_readings(terminal_readings))


def _iterate_injection_rows(dataset: Dataset, network: Network) -> Iterator[Row]:
    readings_by_bus, readings_by_element = defaultdict(list), defaultdict(list)
    for sensor in iterate_elements(dataset, *POWER_SENSORS):
        if reading := readings.convert_power_sensor(sensor):
            if sensor["measured_terminal_type"] == NODE_TERMINAL:
                readings_by_bus[network.bus_by_node[sensor["measured_object"]]].append(reading)
            else:
                readings_by_element[sensor["measured_object"]].append(reading)
    for bus, (signs, admittances) in enumerate(zip(network.appliance_signs, network.injections, strict=True)):
        if not signs:
            exact_zero = ComplexReading(Scalar(0, 0), Scalar(0, 0))
            yield from _split_reading(Quantity.GLOBAL_CURRENT, bus, admittances, exact_zero)
            continue
        if signs.keys() <= readings_by_element.keys():
            terms = [(sign, readings.average_readings(readings_by_element[key])) for key, sign in signs.items()]
            readings_by_bus[bus].append(readings.sum_readings(terms))
        if readings_by_bus[bus]:
            yield from _split_reading(Quantity.POWER, bus, admittances, readings.average_readings(readings_by_bus[bus]))


def build_rows(dataset: Dataset, network: Network) -> list[Row]:
    """Returns the rows of the energized buses, zero injections included."""
    iterators = _iterate_voltage_rows, _iterate_terminal_rows, _iterate_injection_rows
    return [row for iterate in iterators for row in iterate(dataset, network) if row.bus in network.source_buses]
