"""Checks an imported network with `gridse power-flow` against the power flow of the source."""

import cmath
import json
import re
import subprocess
from pathlib import Path
from typing import NamedTuple

from gridse.importer.network import ModelError, Network

# A larger difference is of the size of a good voltage sensor's error.
_WARNING_DIFFERENCE_PU = 1e-3
_INVALID_INPUT_EXIT_CODE = 2


class Comparison(NamedTuple):
    message: str
    difference_pu: float | None = None


def compare_power_flows(network: Network, network_path: Path, executable: str | None) -> Comparison:
    """Raises ModelError if gridse refuses the file at `network_path`. It writes a file beside that one."""
    if executable is None:
        return Comparison("warning: the power flows were not compared, since gridse is not in PATH; pass --gridse")
    output_path = network_path.with_name("power_flow.json")
    command = [executable, "power-flow", str(network_path), "--output", str(output_path)]
    process = subprocess.run(command, capture_output=True, text=True)
    ids = network.assign_ids()
    names = {ids[external_id]: name for external_id, name in network.list_identities()}
    error = process.stderr.strip().removeprefix("error: ").removeprefix(f"{network_path}: ")
    if process.returncode == _INVALID_INPUT_EXIT_CODE:
        raise ModelError(re.sub(r"\b[a-z_]+ (\d+)\b", lambda match: names.get(int(match[1]), match[0]), error))
    if process.returncode != 0:
        return Comparison(f"warning: the power flows were not compared: {error}")
    if not network.source_voltages:
        return Comparison("warning: the power flows were not compared, since that of the source has no solution")

    nodes = {node["id"]: node for node in json.loads(output_path.read_text(encoding="utf-8"))["data"]["node"]}
    differences = []
    for external_id, voltages in network.source_voltages.items():
        node = nodes[ids[external_id]]
        magnitudes, angles = (node[key] if network.is_three_phase else [node[key]] for key in ("u_pu", "u_angle"))
        for phase, voltage in voltages.items():
            own_voltage = cmath.rect(magnitudes[phase] or 0, (angles[phase] or 0) * network.has_source_angles)
            differences.append((abs(own_voltage - voltage), names[node["id"]]))
    difference, name = max(differences)
    start = "warning: the" if difference > _WARNING_DIFFERENCE_PU else "The"
    return Comparison(
        f"{start} power flow differs from {network.solution_name} by at most {difference:.1e} pu, at bus {name}",
        difference,
    )
