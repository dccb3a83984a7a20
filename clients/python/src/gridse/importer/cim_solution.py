"""The power flow solution that a CIM file may contain."""

import math

from gridse.importer.cim_model import CimObject
from gridse.importer.cim_script import ALL_PHASES, split_phase_code
from gridse.importer.network import Network


def set_source_solution(objects: list[CimObject], network: Network) -> None:
    """Replaces the solution of the translation by the magnitudes of the file's SvVoltage, if it has any.

    `v` is to ground with a phase, and otherwise between the phases.
    """
    u_rated = {node.identity.external_id: node.attributes["u_rated"] for node in network.elements["node"]}
    magnitudes: dict[str, dict[int, complex]] = {}
    for state in (own for own in objects if own.kind == "SvVoltage" and "v" in own.values):
        owner = state.references.get("TopologicalNode")
        nodes = owner.list_referrers("ConnectivityNode") if owner else state.list_referrers("ConnectivityNode")
        code = state.get_text("phase")
        for external_id in u_rated.keys() & {node.identity.external_id for node in nodes}:
            magnitude = state.get_number("v") * (math.sqrt(3) if code else 1) / u_rated[external_id]
            for conductor in split_phase_code(code) if code else ALL_PHASES:
                if conductor - 1 in network.source_voltages.get(external_id, ()):
                    magnitudes.setdefault(external_id, {})[conductor - 1] = magnitude
    if magnitudes:
        network.source_voltages, network.has_source_angles = magnitudes, False
    network.solution_name = "the file's SvVoltage" if magnitudes else "that of its translation into OpenDSS"
