"""Prints each feeder in which `gridse estimate` and the reference disagree, with the rows that could explain it."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from harness import Metric, Options, create_preset_parser, generate_case, map_seeds, report_and_exit, report_failure

from gridse_check.case import GeneratedSnapshot
from gridse_check.comparison import ONE_PASS_LIMITS
from gridse_check.estimate import Estimate
from gridse_check.reference.arrays import IntArray
from gridse_check.reference.rows import Origin
from gridse_check.reference.solver import AugmentedSystem

MIN_PRINTED_CHI_SQUARE = 12
MIN_PRINTED_FAULT_VARIANCE = 0.02


class Disagreements:
    """The arrays of shape (2, node count) have the magnitudes in the first row and the angles in the second."""

    def __init__(self, estimate: Estimate, snapshot: GeneratedSnapshot, options: Options) -> None:
        comparison = estimate.compare_with_reference(snapshot.dataset)
        self._estimate, self._snapshot = estimate, snapshot
        self._published, self._reference = published, reference = comparison.published, comparison.reference
        zones = {node_id: zone for zone in estimate.report["zones"] for node_id in zone["node_ids"]}
        self._zones = [zones[node_id] for node_id in published.ids]
        self._system = AugmentedSystem(reference.problem, reference.solution)
        truth = snapshot.true_voltages
        self._errors, self._reference_errors = (
            np.array([magnitudes - abs(truth), np.angle(np.exp(1j * angles) * truth.conj())])
            for magnitudes, angles in (published[2:4], (abs(reference.voltages), np.angle(reference.voltages)))
        )
        self._sigma_ratios = comparison.sigma_ratios
        limits = ONE_PASS_LIMITS.voltage_pu + options.voltage_sigmas * reference.polar_sigmas
        self._margins = np.nan_to_num(
            [
                *(abs(self._errors - self._reference_errors) / limits),
                abs(np.log(self._sigma_ratios)) / np.log1p(options.sigma_error),
                2.0 * comparison.find_wrong_statuses(),
            ]
        )

    def _describe_nodes(self, nodes: IntArray) -> Iterator[str]:
        for index, quantity in enumerate(("magnitude", "angle", "sigma", "status")):
            if not len(wrong := nodes[self._margins[index, nodes] > 1]):
                continue
            worst, row = wrong[self._margins[index, wrong].argmax()], int(quantity == "angle")
            rms, reference_rms = (
                np.mean(item[row, wrong] ** 2) ** 0.5 for item in (self._errors, self._reference_errors)
            )
            yield (
                f"{quantity} of {len(wrong)} buses; RMS error: gridse {rms:.1e}, reference {reference_rms:.1e}; "
                f"{self._margins[index, worst]:.1f} times the limit at bus {self._published.ids[worst]} "
                f"(zone {self._zones[worst]['id']}, {self._published.statuses[worst]}, "
                f"reference {self._reference.rank_statuses[worst]} with sigma "
                f"{self._reference.polar_sigmas[row, worst]:.1e}, sigma ratio {self._sigma_ratios[worst]:.2f})"
            )

    def _describe_sensor(self, sensor_id: int) -> str:
        return f"sensor {sensor_id} ({'faulty' if sensor_id in self._snapshot.bad_sensor_ids else 'good'})"

    def _describe_rows(self, nodes: IntArray) -> Iterator[str]:
        problem, solution = self._reference.problem, self._reference.solution
        zone_by_bus = {problem.network.node_buses[node]: self._zones[node]["id"] for node in nodes}
        for item in self._estimate.report["rejected_sensors"]:
            if item["zone_id"] in zone_by_bus.values():
                yield (
                    f"zone {item['zone_id']}: rejected {self._describe_sensor(item['id'])}, {item['quantity']} "
                    f"{item['measured']}, expected {item['expected']}, residual {item['normalized_residual']}"
                )
        residuals, rows_by_sensor = problem.compute_residuals(solution.state), defaultdict(list)
        for index, row in enumerate(problem.rows):
            if row.bus in zone_by_bus and row.origin == Origin.SENSOR and row.sensor_id is not None:
                rows_by_sensor[row.sensor_id].append(index)
        for sensor_id, rows in rows_by_sensor.items():
            predicted_residuals, covariance = self._system.predict_rows(rows)
            chi_square, row = (
                predicted_residuals @ np.linalg.pinv(covariance) @ predicted_residuals,
                problem.rows[rows[0]],
            )
            if chi_square > MIN_PRINTED_CHI_SQUARE:
                yield (
                    f"zone {zone_by_bus[row.bus]}: kept {self._describe_sensor(sensor_id)}, {row.quantity.name}, "
                    f"sigma {row.variance**0.5:.1e}, residual {residuals[rows]}, "
                    f"leave-one-out residual {predicted_residuals} with chi-square {chi_square:.1f}"
                )
        errors = problem.equipment_errors
        for bus, is_tap, variance in zip(errors.fault_buses[1], errors.is_tap, solution.fault_variances, strict=True):
            if bus in zone_by_bus and variance > MIN_PRINTED_FAULT_VARIANCE:
                yield f"zone {zone_by_bus[bus]}: {'tap' if is_tap else 'shunt'} with the fault variance {variance:.2f}"

    def describe_feeders(self) -> Iterator[str]:
        """The feeder with the largest disagreement comes first."""
        feeder_ids, margins = np.array([zone["feeder_id"] for zone in self._zones]), self._margins.max(axis=0)
        for feeder_id in dict.fromkeys(feeder_ids[np.argsort(-margins)[: np.sum(margins > 1)]]):
            nodes = np.flatnonzero(feeder_ids == feeder_id)
            title = f"feeder {feeder_id}, suspect: {self._zones[nodes[0]].get('suspect_reason', 'no')}"
            yield "\n  ".join([title, *self._describe_nodes(nodes), *sorted(self._describe_rows(nodes))])


def count_disagreeing_feeders(options: Options, seed: int) -> list[int]:
    """Returns one count per snapshot."""
    np.set_printoptions(precision=2, formatter={"float": "{:.1e}".format})
    counts = []
    with generate_case(options, seed, f"--conditions={options.conditions}", *options.generate_option) as case:
        estimates = case.estimate_files(*options.estimate_option)
        for index, (estimate, snapshot) in enumerate(zip(estimates, case.iterate_generated_snapshots(), strict=True)):
            descriptions = list(Disagreements(estimate, snapshot, options).describe_feeders())
            counts.append(len(descriptions))
            if descriptions:
                report_failure(options, case, f"seed-{seed}", "\n".join([f"snapshot {index}", *descriptions]))
    return counts


if __name__ == "__main__":
    parser = create_preset_parser(__doc__, seed_count=4, snapshot_count=3)
    parser.add_argument("--conditions", default="field", help="a condition or comma-separated effects")
    parser.add_argument("--voltage-sigmas", type=float, default=0.5, help="limit of a voltage, in standard deviations")
    parser.add_argument("--sigma-error", type=float, default=0.2, help="relative limit of a standard deviation")
    parser.add_argument(
        "--generate-option", action="append", default=[], help="as in --generate-option=--meshing=urban"
    )
    parser.add_argument("--estimate-option", action="append", default=[], help="as in --estimate-option=--converge")
    feeder_counts = np.concatenate(map_seeds(count_disagreeing_feeders, parser.parse_args()))
    report_and_exit(
        [Metric("snapshots", len(feeder_counts)), Metric("disagreeing feeders", int(feeder_counts.sum()), maximum=0)]
    )
