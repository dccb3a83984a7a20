"""Scores public networks with only the substations' voltage and feeder-head sensors, and wrong specified powers.

The reference data must have networks/NAME/input.json, with the true powers as the specified ones, and truth.json.
"""

import statistics
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from harness import Metric, Options, create_case, create_parser, report_and_exit

from gridse_check.estimate import get_node_column
from gridse_check.reference.dataset import Dataset, iterate_elements, read_dataset
from gridse_check.reference.rows import MAX_DIRECT_VOLTAGE

INTERVAL_HALF_WIDTH = statistics.NormalDist().inv_cdf(0.975)
# The factor on all specified powers, and the standard deviation of each one's own factor.
ERRORS = {"independent": (1, 0.4), "all high": (1.4, 0), "all low": (0.6, 0), "low and independent": (0.6, 0.4)}


def keep_substation_sensors(network: Dataset) -> None:
    rated_voltages = {node["id"]: node["u_rated"] for node in network["node"]}
    busbars = {
        item["to_node"] for item in network["transformer"] if rated_voltages[item["to_node"]] > MAX_DIRECT_VOLTAGE
    }
    busbars |= {source["node"] for source in network["source"]}
    branches = {
        item["id"]: (item["from_node"], item["to_node"]) for item in iterate_elements(network, "line", "transformer")
    }
    network["sym_voltage_sensor"] = [
        item for item in network["sym_voltage_sensor"] if item["measured_object"] in busbars
    ]
    network["sym_power_sensor"] = [
        item
        for item in network["sym_power_sensor"]
        if item["measured_object"] in branches
        and branches[item["measured_object"]][item["measured_terminal_type"]] in busbars
    ]


def score_network(options: Options, directory: Path, error_name: str) -> Iterator[Metric]:
    network, random = read_dataset(directory / "input.json"), np.random.default_rng(options.first_seed)
    keep_substation_sensors(network)
    common_factor, sigma = ERRORS[error_name]
    for appliance in iterate_elements(network, "sym_load", "sym_gen"):
        factor = common_factor * max(random.normal(1, sigma), 0.05)
        appliance.update(p_specified=factor * appliance["p_specified"], q_specified=factor * appliance["q_specified"])
    with create_case(options) as case:
        estimate = case.estimate_network(network)
    true_magnitudes = get_node_column(read_dataset(directory / "truth.json"), "u_pu")
    errors, name = estimate.compute_normalized_errors(true_magnitudes), f"{directory.name}, {error_name}"
    squared_errors = (get_node_column(estimate.output, "u_pu") - true_magnitudes)[estimate.has_magnitude] ** 2
    yield Metric(f"{name}: energized buses with a value", len(errors) / np.sum(true_magnitudes > 0), minimum=0.99)
    yield Metric(f"{name}: coverage", float(np.mean(errors < INTERVAL_HALF_WIDTH)), minimum=0.9)
    yield Metric(f"{name}: RMS error, pu", np.sqrt(squared_errors.mean()))
    yield Metric(f"{name}: RMS error, sigmas", np.sqrt(np.mean(errors**2)))
    yield Metric(f"{name}: suspect buses", len(estimate.suspect_node_ids) / len(true_magnitudes), maximum=0.02)


def measure_metrics(options: Options) -> Iterator[Metric]:
    for path in sorted(options.reference_data.glob(f"networks/{options.network}/input.json")):
        for error_name in options.errors:
            yield from score_network(options, path.parent, error_name)


if __name__ == "__main__":
    parser = create_parser(__doc__, seed_count=1)
    parser.add_argument("reference_data", type=Path, help="directory of third-party data sets")
    parser.add_argument("--network", default="*", help="pattern of the networks' names")
    parser.add_argument("--errors", nargs="+", choices=ERRORS, default=list(ERRORS), help="of the specified powers")
    report_and_exit(measure_metrics(parser.parse_args()))
