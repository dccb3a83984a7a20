"""Power flow, and the sensor readings that follow from it."""

import cmath
import math

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from gridse_check.reference.arrays import ComplexArray
from gridse_check.reference.branches import BASE_POWER, get_base_current
from gridse_check.reference.dataset import Dataset, Element, iterate_elements
from gridse_check.reference.network import INJECTION_SIGNS, NODE_TERMINAL, Network, stack_terms
from gridse_check.reference.readings import GLOBAL_ANGLE
from gridse_check.reference.solver import ConvergenceError

MAX_ITERATIONS = 100
STEP_TOLERANCE_PU = 1e-9


def _get_source_admittance(source: Element) -> complex:
    return cmath.rect(source.get("sk", 1e10) / BASE_POWER, -math.atan2(1, source.get("rx_ratio", 0.1)))


def _get_source_voltage(source: Element) -> complex:
    return cmath.rect(source["u_ref"], source.get("u_ref_angle", 0))


class PowerFlow:
    """The true state of a balanced dataset with constant-power loads and generators.

    Attributes:
        voltages: Per-unit voltage of each bus; 0 where de-energized.
        node_voltages: The same for each node, in the dataset's order.
    """

    def __init__(self, dataset: Dataset) -> None:
        self._dataset = dataset
        self.network = Network(dataset)
        self._sources = [source for source in dataset["source"] if source["status"]]
        self._appliance_powers: dict[int, complex] = {}
        self._injections = np.zeros(self.network.bus_count, dtype=np.complex128)
        for component in ("sym_load", "sym_gen"):
            for appliance in iterate_elements(dataset, component):
                power = complex(appliance["p_specified"], appliance["q_specified"]) / BASE_POWER
                self._add_appliance_power(appliance, power, INJECTION_SIGNS[component])
        self._expansion = self.network.build_expansion_matrix()
        self.voltages = self._solve_voltages()
        self._state = np.asarray(self._expansion @ self.voltages)
        self.node_voltages = self.voltages[self.network.node_buses]
        for source in self._sources:
            voltage = self._get_voltage(source["node"])
            current = _get_source_admittance(source) * (_get_source_voltage(source) - voltage)
            self._add_appliance_power(source, voltage * current.conjugate(), INJECTION_SIGNS["source"])

    def _get_voltage(self, node_id: int) -> complex:
        return complex(self.voltages[self.network.bus_by_node[node_id]])

    def _add_appliance_power(self, appliance: Element, power: complex, sign: int) -> None:
        bus = self.network.bus_by_node[appliance["node"]]
        if appliance["status"] and self.network.is_energized[bus]:
            self._appliance_powers[appliance["id"]] = power
            self._injections[bus] += sign * power

    def _solve_voltages(self) -> ComplexArray:
        """Iterates U = Y^-1 (source currents + conj(S / U)). De-energized buses are held at 1 pu meanwhile."""
        network = self.network
        diagonal = (~network.is_energized).astype(np.complex128)
        currents = diagonal.copy()
        for source in self._sources:
            diagonal[network.bus_by_node[source["node"]]] += _get_source_admittance(source)
            currents[network.bus_by_node[source["node"]]] += _get_source_admittance(source) * _get_source_voltage(
                source
            )
        rows = [row if bus in network.source_buses else [] for bus, row in enumerate(network.injections)]
        admittances = stack_terms(rows, network.state_size) @ self._expansion + sparse.diags_array(diagonal)
        factorization = splu(sparse.csc_array(admittances))
        voltages = no_load_voltages = factorization.solve(currents)
        for _ in range(MAX_ITERATIONS):
            previous, voltages = voltages, no_load_voltages + factorization.solve((self._injections / voltages).conj())
            if abs(voltages - previous).max() < STEP_TOLERANCE_PU:
                return np.where(network.is_energized, voltages, 0)
        raise ConvergenceError(f"the power flow did not converge in {MAX_ITERATIONS} iterations")

    def _get_terminal_current(self, key: tuple[int, int]) -> complex:
        return complex(sum(value * self._state[index] for index, value in self.network.terminals[key].current))

    def _get_power(self, sensor: Element) -> complex:
        element_id, terminal_type = key = sensor["measured_object"], sensor["measured_terminal_type"]
        if terminal := self.network.terminals.get(key):
            return complex(self.voltages[terminal.bus]) * self._get_terminal_current(key).conjugate()
        if terminal_type == NODE_TERMINAL:
            return complex(self._injections[self.network.bus_by_node[element_id]])
        return self._appliance_powers.get(element_id, 0)

    def _measure_voltage(self, sensor: Element, noise: list[float]) -> Element:
        node_id = sensor["measured_object"]
        voltage, rated_voltage = self._get_voltage(node_id), self.network.rated_voltages[node_id]
        values = {"u_measured": abs(abs(voltage) * rated_voltage + noise[0] * sensor["u_sigma"])}
        if "u_angle_measured" in sensor:
            values["u_angle_measured"] = cmath.phase(voltage) + noise[1] * sensor["u_sigma"] / rated_voltage
        return values

    def _measure_power(self, sensor: Element, noise: list[float]) -> Element:
        power = self._get_power(sensor) * BASE_POWER
        p_sigma, q_sigma = (sensor.get(name) or sensor["power_sigma"] / math.sqrt(2) for name in ("p_sigma", "q_sigma"))
        return {"p_measured": power.real + noise[0] * p_sigma, "q_measured": power.imag + noise[1] * q_sigma}

    def _measure_current(self, sensor: Element, noise: list[float]) -> Element:
        key = sensor["measured_object"], sensor["measured_terminal_type"]
        magnitude = angle = 0.0
        if terminal := self.network.terminals.get(key):
            magnitude, angle = cmath.polar(self._get_terminal_current(key) * get_base_current(terminal.rated_voltage))
        if sensor["angle_measurement_type"] != GLOBAL_ANGLE:
            angle = cmath.phase(self._get_power(sensor))
        current = cmath.rect(magnitude + noise[0] * sensor["i_sigma"], angle + noise[1] * sensor["i_angle_sigma"])
        return {"i_measured": abs(current), "i_angle_measured": cmath.phase(current)}

    def simulate_readings(self, rng: np.random.Generator | None = None) -> Dataset:
        """Returns an update with every symmetric sensor's values: exact, or with Gaussian noise from `rng`.

        A voltage sensor gets an angle if it has one in the dataset. A branch with an open end reads zero.
        """
        update: Dataset = {}
        for component, measure in (
            ("sym_voltage_sensor", self._measure_voltage),
            ("sym_power_sensor", self._measure_power),
            ("sym_current_sensor", self._measure_current),
        ):
            for sensor in iterate_elements(self._dataset, component):
                noise = rng.standard_normal(2).tolist() if rng else [0.0, 0.0]
                update.setdefault(component, []).append({"id": sensor["id"], **measure(sensor, noise)})
        return update
