"""Converts sensors to balanced per-unit readings. A conversion returns None for a sensor that contributes nothing."""

import cmath
import math
from statistics import fmean
from typing import NamedTuple

from gridse_check.reference.branches import BASE_POWER, get_base_current
from gridse_check.reference.dataset import Element

GLOBAL_ANGLE = 1
PHASE_ROTATION = math.tau / 3


class Scalar(NamedTuple):
    value: float
    variance: float


ABSENT = Scalar(0, math.inf)


class ComplexReading(NamedTuple):
    real: Scalar
    imaginary: Scalar

    @property
    def value(self) -> complex:
        return complex(self.real.value, self.imaginary.value)


class VoltageReading(NamedTuple):
    magnitude: float
    angle: float | None
    variance: float


def _get_phases(sensor: Element, name: str) -> list[float]:
    value = sensor[name]
    return value if isinstance(value, list) else [value]


def _get_variance(sigmas: list[float], base: float) -> float:
    # Unlike `**`, multiplication overflows to infinity, which switches the sensor off.
    return sum((sigma / base) * (sigma / base) for sigma in sigmas) / len(sigmas)


def _discard_unusable(reading: ComplexReading) -> ComplexReading | None:
    return reading if any(0 < scalar.variance < math.inf for scalar in reading) else None


def convert_voltage_sensor(sensor: Element, rated_voltage: float) -> VoltageReading | None:
    if "u_measured" not in sensor:
        return None
    values = _get_phases(sensor, "u_measured")
    base = rated_voltage / math.sqrt(len(values))
    variance = _get_variance([sensor["u_sigma"]], base)
    if math.isinf(variance):
        return None
    if "u_angle_measured" not in sensor:
        return VoltageReading(fmean(values) / base, None, variance)
    angles = _get_phases(sensor, "u_angle_measured")
    total = sum(cmath.rect(value, angles[phase] + phase * PHASE_ROTATION) for phase, value in enumerate(values))
    return VoltageReading(abs(total) / len(values) / base, cmath.phase(total), variance)


def _convert_power_part(sensor: Element, prefix: str) -> Scalar:
    if f"{prefix}_measured" not in sensor:
        return ABSENT
    values = _get_phases(sensor, f"{prefix}_measured")
    base = BASE_POWER / len(values)
    if f"{prefix}_sigma" in sensor:
        return Scalar(fmean(values) / base, _get_variance(_get_phases(sensor, f"{prefix}_sigma"), base))
    return Scalar(fmean(values) / base, _get_variance([sensor["power_sigma"]], base) / 2)


def convert_power_sensor(sensor: Element) -> ComplexReading | None:
    return _discard_unusable(ComplexReading(_convert_power_part(sensor, "p"), _convert_power_part(sensor, "q")))


def convert_current_magnitude(sensor: Element, rated_voltage: float) -> ComplexReading | None:
    if "i_measured" not in sensor:
        return None
    values, base = _get_phases(sensor, "i_measured"), get_base_current(rated_voltage)
    magnitude = Scalar(fmean(values) / base, _get_variance([sensor["i_sigma"]], base) / len(values))
    return _discard_unusable(ComplexReading(magnitude, ABSENT))


def convert_current_sensor(sensor: Element, rated_voltage: float) -> ComplexReading | None:
    if "i_measured" not in sensor:
        return None
    values, angles = _get_phases(sensor, "i_measured"), _get_phases(sensor, "i_angle_measured")
    # With the phase count in the base, the sum over the phases is their mean.
    base = get_base_current(rated_voltage) * len(values)
    magnitude_variance = _get_variance([sensor["i_sigma"]], base)
    angle_variance = _get_variance([sensor["i_angle_sigma"]], 1)
    rotation = PHASE_ROTATION if sensor["angle_measurement_type"] == GLOBAL_ANGLE else 0
    phases = []
    for phase, value in enumerate(values):
        magnitude, angle = value / base, angles[phase] + phase * rotation
        radial = magnitude_variance + magnitude**2 * angle_variance * angle_variance / 2
        tangential = (magnitude**2 + magnitude_variance) * angle_variance
        cosine, sine = math.cos(angle), math.sin(angle)
        real = Scalar(magnitude * cosine, radial * cosine**2 + tangential * sine**2)
        imaginary = Scalar(magnitude * sine, radial * sine**2 + tangential * cosine**2)
        phases.append(ComplexReading(real, imaginary))
    total = sum_readings([(1, reading) for reading in phases])
    corrected, factor = total.value / sensor.get("bias", 1), sensor.get("variance_factor", 1)
    real, imaginary = (
        Scalar(corrected.real, factor * total.real.variance),
        Scalar(corrected.imag, factor * total.imaginary.variance),
    )
    return _discard_unusable(ComplexReading(real, imaginary))


def sum_readings(signed_readings: list[tuple[int, ComplexReading]]) -> ComplexReading:
    real = real_variance = imaginary = imaginary_variance = 0.0
    for sign, reading in signed_readings:
        real += sign * reading.real.value
        real_variance += reading.real.variance
        imaginary += sign * reading.imaginary.value
        imaginary_variance += reading.imaginary.variance
    return ComplexReading(Scalar(real, real_variance), Scalar(imaginary, imaginary_variance))


def average_readings(readings: list[ComplexReading]) -> ComplexReading:
    """Returns the inverse-variance mean of each part."""
    if len(readings) == 1:
        return readings[0]

    def average_part(part: int) -> Scalar:
        weight = sum(1 / reading[part].variance for reading in readings)
        total = sum(reading[part].value / reading[part].variance for reading in readings)
        return Scalar(total / weight, 1 / weight) if weight else ABSENT

    return ComplexReading(average_part(0), average_part(1))
