"""Estimates pandapower's public networks from noise-free readings, with no tolerance declared.

Every node has a voltage sensor, or only the sources' nodes. Every appliance has a power sensor.
"""

import itertools
import json
import logging
import math
import warnings
from collections.abc import Iterator

import numpy as np
import pandapower  # type: ignore[import-untyped]
import pandapower.networks  # type: ignore[import-untyped]
from harness import Metric, Options, create_case, create_parser, map_seeds, report_and_exit, report_failure
from power_grid_model import PowerGridModel
from power_grid_model.utils import json_serialize  # type: ignore[attr-defined]
from power_grid_model_io.converters import PandaPowerConverter

from gridse_check.estimate import get_node_column
from gridse_check.reference.dataset import Dataset, iterate_elements

NETWORKS: list[tuple[str, dict[str, str]]] = [
    ("case118", {}),
    ("create_cigre_network_hv", {}),
    ("example_multivoltage", {}),
    ("mv_oberrhein", {}),
    ("create_cigre_network_mv", {"with_der": "all"}),
    ("create_cigre_network_lv", {}),
    ("mv_oberrhein", {"scenario": "generation"}),
    ("case33bw", {}),
    ("lv_schutterwald", {}),
    ("example_simple", {}),
    ("simple_four_bus_system", {}),
    ("simple_mv_open_ring_net", {}),
    ("panda_four_load_branch", {}),
    ("four_loads_with_branches_out", {}),
    ("create_dickert_lv_network", {}),
    ("create_dickert_lv_network", {"feeders_range": "long", "customer": "multiple", "case": "bad"}),
    *((name, {}) for name in dir(pandapower.networks) if name.startswith(("create_kerber", "kb_extrem"))),
    *(
        ("create_synthetic_voltage_control_lv_network", {"network_class": name})
        for name in ("rural_1", "rural_2", "village_1", "village_2", "suburb_1")
    ),
]
# Of a voltage in pu, and of a power in W and as a fraction of its value.
SIGMAS = [(1e-4, 10, 0), (1e-2, 10, 0), (1e-3, 1e3, 0), (1e-2, 10, 0.02), (1e-4, 10, 0.02)]
ERROR_LIMIT_PU = 1e-4
# A feeder without a voltage reading is linearized at its rated voltage.
SOURCE_ONLY_ERROR_LIMIT_PU = 1e-3
TERMINAL_TYPES = {"source": 2, "sym_load": 4, "sym_gen": 5}


def solve_network(name: str, arguments: dict[str, str]) -> tuple[Dataset, Dataset]:
    """Returns the network and its power flow by power-grid-model."""
    warnings.simplefilter("ignore")
    logging.disable(logging.WARNING)
    net = getattr(pandapower.networks, name)(**arguments)
    # The converter has no equivalent of these.
    net.xward, net.impedance, net.storage = net.xward[:0], net.impedance[:0], net.storage[:0]
    net.trafo3w = net.trafo3w.drop(columns="vector_group", errors="ignore")
    pandapower.runpp(net, numba=False, calculate_voltage_angles=True, init="dc")
    # A generator that holds its voltage is a source for the power flow, and a generator again afterwards.
    source_count = len(net.ext_grid)
    for bus in net.gen.bus:
        pandapower.create_ext_grid(net, bus, net.res_bus.vm_pu[bus], net.res_bus.va_degree[bus])
    net.gen = net.gen[:0]
    data, _ = PandaPowerConverter(log_level=logging.ERROR).load_input_data(net, make_extra_info=False)
    data["source"]["sk"] = 1e13
    network, result = (
        json.loads(json_serialize(x))["data"] for x in (data, PowerGridModel(data).calculate_power_flow())
    )
    for source, power in list(zip(network["source"], result["source"], strict=True))[source_count:]:
        generator = {"id": source["id"], "node": source["node"], "status": 1, "type": 0}
        network.setdefault("sym_gen", []).append(generator | {"p_specified": power["p"], "q_specified": power["q"]})
    del network["source"][source_count:]
    return network, result


def add_sensors(network: Dataset, result: Dataset, sigmas: tuple[float, float, float], node_ids: list[int]) -> Dataset:
    voltage_sigma, power_sigma, relative_sigma = sigmas
    outputs = {element["id"]: element for element in iterate_elements(result, *result)}
    ids = itertools.count(max(outputs) + 1)
    voltages = [
        {
            "measured_object": node["id"],
            "u_measured": outputs[node["id"]]["u"],
            "u_sigma": voltage_sigma * node["u_rated"],
        }
        for node in network["node"]
        if node["id"] in node_ids
    ]
    powers = []
    for component, terminal_type in TERMINAL_TYPES.items():
        for appliance in network.get(component, []):
            p, q = outputs[appliance["id"]]["p"], outputs[appliance["id"]]["q"]
            terminal = {"measured_object": appliance["id"], "measured_terminal_type": terminal_type}
            powers.append(
                terminal
                | {"p_measured": p, "q_measured": q, "power_sigma": power_sigma + relative_sigma * math.hypot(p, q)}
            )
    sensors = {"sym_voltage_sensor": voltages, "sym_power_sensor": powers}
    return network | {name: [{"id": next(ids), **sensor} for sensor in items] for name, items in sensors.items()}


def check_network(options: Options, number: int) -> list[tuple[float, int, int, int]]:
    """Returns the largest error and the counts of rejections, suspect zones and withheld values, by sensor set."""
    name, arguments = NETWORKS[number - 1]
    network, result = solve_network(name, arguments)
    placements = [node["id"] for node in network["node"]], [source["node"] for source in network["source"]]
    outcomes = []
    with create_case(options) as case:
        for sigmas, node_ids in itertools.product(SIGMAS, placements):
            estimate = case.estimate_network(add_sensors(network, result, sigmas, node_ids))
            errors = abs(get_node_column(estimate.output, "u_pu") - get_node_column(result, "u_pu"))
            counts = len(estimate.rejected_sensor_ids), len(estimate.suspect_zones), int(np.isnan(errors).sum())
            outcomes.append((float(np.nanmax(errors)), *counts))
            limit = ERROR_LIMIT_PU if node_ids is placements[0] else SOURCE_ONLY_ERROR_LIMIT_PU
            if outcomes[-1][0] > limit or any(counts):
                message = (
                    f"sigmas {sigmas}, {len(node_ids)} voltages: error, rejections, suspects, withheld {outcomes[-1]}"
                )
                report_failure(options, case, f"{name}-{number}-{len(outcomes)}", message)
    return outcomes


def measure_metrics(options: Options) -> Iterator[Metric]:
    errors, rejected_counts, suspect_counts, withheld_counts = zip(
        *itertools.chain(*map_seeds(check_network, options)), strict=True
    )
    yield Metric("estimates", len(errors))
    yield Metric("all voltages: largest error, pu", max(errors[::2]), maximum=ERROR_LIMIT_PU)
    yield Metric("all voltages: withheld magnitudes", sum(withheld_counts[::2]), maximum=0)
    yield Metric("voltages at sources: largest error, pu", max(errors[1::2]), maximum=SOURCE_ONLY_ERROR_LIMIT_PU)
    yield Metric("voltages at sources: withheld magnitudes", sum(withheld_counts[1::2]), maximum=0)
    yield Metric("rejected sensors", sum(rejected_counts), maximum=0)
    yield Metric("suspect zones", sum(suspect_counts), maximum=0)


if __name__ == "__main__":
    report_and_exit(measure_metrics(create_parser(__doc__, seed_count=len(NETWORKS)).parse_args()))
