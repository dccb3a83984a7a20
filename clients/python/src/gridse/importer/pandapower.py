"""Converts a pandapower network, SimBench's included, through power-grid-model-io."""

import cmath
import copy
import json
import logging
import math
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import pandapower  # type: ignore[import-untyped]
import pandas as pd
import structlog
from power_grid_model_io.converters import PandaPowerConverter

from gridse.importer.network import NODE_ATTRIBUTES, Identity, ModelError, Network

# pandapower's power flow holds an external grid's bus at its set point.
_IDEAL_SHORT_CIRCUIT_POWER = 1e15
_UNSUPPORTED_TABLES = ("tcsc", "vsc", "vsc_stacked", "vsc_bipolar", "line_dc")
# The converter lacks these. Each end becomes a load with the power of pandapower's solution, times the sign.
_FIXED_POWER_ENDS: dict[str, list[tuple[str, str | None, str, int]]] = {
    "gen": [("bus", "p_mw", "q_mvar", -1)],
    "storage": [("bus", "p_mw", "q_mvar", 1)],
    "xward": [("bus", "p_mw", "q_mvar", 1)],
    "svc": [("bus", None, "q_mvar", 1)],
    "ssc": [("bus", None, "q_mvar", 1)],
    "dcline": [("from_bus", "p_from_mw", "q_from_mvar", 1), ("to_bus", "p_to_mw", "q_to_mvar", 1)],
}
_MAIN_PARTS = (None, "const_power", "b2b_switches", "ward_const_power_load", "motor_load")
_STATUS_NODES = {
    "status": "node",
    **{f"{end}_status": f"{end}_node" for end in ("from", "to")},
    **{f"status_{side}": f"node_{side}" for side in (1, 2, 3)},
}


def import_pandapower(path: Path) -> Network:
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.ERROR))
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        try:
            net = pandapower.from_json(str(path))
        except Exception as error:  # The library raises whatever the failing step does.
            raise ModelError(f"expected a network saved by pandapower.to_json: {error}") from None
        if not isinstance(net, pandapower.pandapowerNet) or net.bus.empty:
            raise ModelError("expected a network with buses, saved by pandapower.to_json")
        return _Importer(net).convert_network()


class _Importer:
    def __init__(self, net: Any) -> None:
        self._net = net
        has_unbalance = any(net[table].in_service.any() for table in ("asymmetric_load", "asymmetric_sgen"))
        has_zero_sequence = net.line.empty or ("r0_ohm_per_km" in net.line and net.line.r0_ohm_per_km.notna().all())
        self._network = Network(float(net.f_hz), is_three_phase=bool(has_unbalance and has_zero_sequence))
        self._identities: dict[str, dict[int, Identity]] = {}

    def convert_network(self) -> Network:
        net = self._net
        self._check_tables()
        self._check_tap_changers()
        self._complete_phase_shifts()
        solved = self._solve_source()
        self._prepare_transformers()
        self._add_converted_elements()
        self._add_impedances()
        for table in _FIXED_POWER_ENDS:
            for index in net[table].index if table in net else ():
                self._add_fixed_powers(table, index, solved)
        self._disconnect_unused_buses()
        for index, text in net.bus.get("geo", pd.Series()).dropna().items():
            if (geometry := json.loads(text)) and geometry.get("type") == "Point":
                self._network.coordinates[self._get_node(index)] = tuple(geometry["coordinates"][:2])
        self._add_notes("switch", net.switch.index[net.switch.et != "b"], "Kept as the status of a branch's end")
        self._add_notes(
            "switch", net.switch.index[net.switch.get("z_ohm", 0 * net.switch.bus) > 0], "Dropped its z_ohm"
        )
        for table in ("measurement", "controller"):
            self._add_notes(table, net[table].index, f"Dropped {table}")
        return self._network

    def _get_identity(self, table: str, index: int) -> Identity:
        """A name identifies the first element that has it. Any other element is identified by its index."""
        if table not in self._identities:
            frame, used_names = self._net[table].sort_index(), set()
            self._identities[table] = {}
            for own_index, value in frame.get("name", pd.Series(None, frame.index)).items():
                name = "" if pd.isna(value) else str(value)
                key = f"{table}/{name}" if name and name not in used_names else f"{table}#{own_index}"
                self._identities[table][own_index] = Identity(key, name or f"{table} {own_index}")
                used_names.add(name)
        return self._identities[table][index]

    def _get_node(self, index: int) -> str:
        return self._get_identity("bus", index).external_id

    def _add_notes(self, table: str, indices: Any, note: str) -> None:
        for index in indices:
            self._network.notes[note].append(self._get_identity(table, index).name)

    def _refuse_elements(self, table: str, mask: Any, reason: str) -> None:
        for index in self._net[table].index[mask]:
            raise ModelError(f"{table} {index} ({self._get_identity(table, index).name}): {reason}")

    def _check_tables(self) -> None:
        net = self._net
        for table, frame in net.items():
            if not isinstance(frame, pd.DataFrame) or table.startswith(("res_", "_")):
                continue
            if table in _UNSUPPORTED_TABLES:
                self._refuse_elements(table, frame.in_service.astype(bool), "this kind of element is not supported")
            for column in {"bus", "from_bus", "to_bus", "hv_bus", "mv_bus", "lv_bus"} & set(frame.columns):
                self._refuse_elements(table, ~frame[column].isin(net.bus.index), f"its {column} does not exist")
            for column in {"tap_dependency_table", "tap_dependent_impedance", "tap_at_star_point"} & set(frame.columns):
                self._refuse_elements(table, frame[column].fillna(False).astype(bool), f"{column} is not supported")
            for column in {"shift_degree", "shift_mv_degree", "shift_lv_degree"} & set(frame.columns):
                self._refuse_elements(table, frame[column].fillna(0) % 30 != 0, f"{column} must be a multiple of 30")

    def _check_tap_changers(self) -> None:
        """A network has one tap changer per transformer, which changes only the ratio."""
        for table in ("trafo", "trafo3w"):
            names = ["tap_pos", "tap_neutral", "tap_step_degree", "tap2_pos", "tap2_neutral", "tap_changer_type"]
            frame = self._net[table].reindex(columns=names)
            has_angle = frame.tap_changer_type.isin(["Ratio", "Symmetrical"]) & (frame.tap_step_degree.fillna(0) != 0)
            for is_present, prefix, description in (
                (has_angle | (frame.tap_changer_type == "Ideal"), "tap", "a tap changer that shifts the phase"),
                (frame.tap2_pos.notna(), "tap2", "a second tap changer"),
            ):
                is_moved = (frame[f"{prefix}_pos"] - frame[f"{prefix}_neutral"]).fillna(0) != 0
                self._refuse_elements(table, is_present & is_moved, f"{description} must be at {prefix}_neutral")
                self._add_notes(table, frame.index[is_present], f"It has {description}, which is right only at neutral")

    def _complete_phase_shifts(self) -> None:
        """pandapower's default shift of 0 is impossible between a wye and a delta or zigzag winding."""
        frame = self._net.trafo
        if self._network.is_three_phase and "vector_group" in frame:
            has_one_wye = frame.vector_group.fillna("").astype(str).str.lower().str.count("y") == 1
            lacks_shift = has_one_wye & (frame.shift_degree.fillna(0) == 0)
            self._add_notes("trafo", frame.index[lacks_shift], "Its shift_degree became 30, to fit its vector_group")
            frame.loc[lacks_shift, "shift_degree"] = 30

    def _solve_source(self) -> Any:
        """Returns a copy of the network with results, or None if it has no solution."""
        solved = copy.deepcopy(self._net)
        try:
            pandapower.runpp(solved, calculate_voltage_angles=True, tolerance_mva=1e-9, numba=False)
            columns = [("vm_pu", "va_degree")]
            results = solved.res_bus
            if self._network.is_three_phase:
                pandapower.runpp_3ph(unbalanced := copy.deepcopy(self._net), numba=False)
                columns = [(f"vm_{phase}_pu", f"va_{phase}_degree") for phase in "abc"]
                results = unbalanced.res_bus_3ph
        except Exception as error:  # A network without a solution can still be imported.
            self._network.notes["pandapower's power flow failed"].append(str(error))
            return None
        for phase, (magnitude, angle) in enumerate(columns):
            for index, u_pu, degrees in results[[magnitude, angle]].fillna(0).itertuples():
                voltages = self._network.source_voltages.setdefault(self._get_node(index), {})
                voltages[phase] = cmath.rect(u_pu, math.radians(degrees))
        return solved

    def _prepare_transformers(self) -> None:
        # A network rates a transformer by its power alone, on which these percentages are based.
        frame, factors = self._net.trafo, self._net.trafo.df.fillna(1)
        frame[["sn_mva", "vk_percent", "vkr_percent"]] = frame[["sn_mva", "vk_percent", "vkr_percent"]].mul(
            factors, axis=0
        )
        frame["i0_percent"] /= factors
        for table in ("trafo", "trafo3w"):
            frame = self._net[table]
            # Without the column, the converter derives the windings from the phase shift.
            if "vector_group" in frame and (not self._network.is_three_phase or frame.vector_group.isna().any()):
                del frame["vector_group"]
            # pandapower does not clamp a position into its range.
            frame["tap_min"] = frame[["tap_min", "tap_neutral", "tap_pos"]].astype(float).min(axis=1)
            frame["tap_max"] = frame[["tap_max", "tap_neutral", "tap_pos"]].astype(float).max(axis=1)
            if "tap_changer_type" in frame:
                is_ignored = ~frame.tap_changer_type.isin(["Ratio", "Symmetrical"])
                is_ignored &= (frame.tap_pos - frame.tap_neutral).fillna(0) != 0
                note = "Its tap_pos became the neutral one, since pandapower ignores it for this tap_changer_type"
                self._add_notes(table, frame.index[is_ignored], note)
                frame.loc[is_ignored, "tap_neutral"] = frame.tap_pos[is_ignored]

    def _add_converted_elements(self) -> None:
        tables = {name: frame.copy() for name, frame in self._net.items() if isinstance(frame, pd.DataFrame)}
        for name in (*_FIXED_POWER_ENDS, "impedance"):
            tables[name] = tables.get(name, pd.DataFrame()).iloc[:0]
        # The converter refuses delta loads, scales voltage-dependent loads twice, and allows one switch per end.
        for name in ("load", "asymmetric_load"):
            tables[name]["type"] = "wye"
        loads = tables["load"]
        loads[["p_mw", "q_mvar"]] = loads[["p_mw", "q_mvar"]].mul(loads.pop("scaling"), axis=0)
        switches = tables["switch"].sort_values("closed", kind="stable")
        tables["switch"] = switches[~switches.duplicated(["et", "element", "bus"]) | (switches.et == "b")].sort_index()
        try:
            data, extra_info = PandaPowerConverter(system_frequency=self._net.f_hz).load_input_data(tables)
        except (RuntimeError, ValueError, KeyError, TypeError) as error:
            raise ModelError(f"power-grid-model-io: {error}") from None
        references = {element_id: extra["id_reference"] for element_id, extra in extra_info.items()}
        for component, array in data.items():
            for row in _list_rows(array):
                self._add_converted_element(getattr(component, "value", component), row, references)

    def _add_converted_element(self, component: str, row: dict[str, Any], references: dict[int, Any]) -> None:
        reference = references[row.pop("id")]
        identity = self._get_identity(reference["table"], reference["index"])
        if (part := reference.get("name")) not in _MAIN_PARTS:
            if not row["p_specified"] and not row["q_specified"]:
                return
            identity = identity.derive_part(part)
        row |= {key: self._get_node(references[row[key]]["index"]) for key in NODE_ATTRIBUTES & row.keys()}
        if component == "source":
            row["sk"] = _IDEAL_SHORT_CIRCUIT_POWER
        for capacitance, loss_factor in (("c1", "tan1"), ("c0", "tan0")):
            if row.get(capacitance) == 0:
                row[loss_factor] = 0  # The converter leaves it uninitialized.
        wiring = None
        if (
            reference["table"] in ("load", "asymmetric_load", "sgen", "asymmetric_sgen")
            and self._network.is_three_phase
        ):
            is_delta = self._net[reference["table"]].at[reference["index"], "type"] == "delta"
            wiring = {"terminals": [[(1, 2), (2, 3), (3, 1)]]} if is_delta else None
        self._network.add_element(component, identity, row, wiring)

    def _add_impedances(self) -> None:
        frame = self._net.impedance
        is_asymmetric = (frame.rft_pu != frame.rtf_pu) | (frame.xft_pu != frame.xtf_pu)
        shunts = frame.reindex(columns=["gf_pu", "bf_pu", "gt_pu", "bt_pu"]).fillna(0)
        is_asymmetric |= (shunts.gf_pu != shunts.gt_pu) | (shunts.bf_pu != shunts.bt_pu)
        self._refuse_elements("impedance", is_asymmetric, "it must be the same in both directions")
        for row, shunt in zip(frame.itertuples(), shunts.itertuples(), strict=True):
            base = float(self._net.bus.vn_kv[row.to_bus] ** 2 / row.sn_mva)
            attributes = {"from_node": self._get_node(row.from_bus), "to_node": self._get_node(row.to_bus)}
            values = {
                "r1": row.rft_pu * base,
                "x1": row.xft_pu * base,
                "g1": 2 * shunt.gf_pu / base,
                "b1": 2 * shunt.bf_pu / base,
            }
            statuses = dict.fromkeys(("from_status", "to_status"), int(row.in_service))
            self._network.add_element(
                "generic_branch", self._get_identity("impedance", row.Index), attributes | values | statuses
            )

    def _add_fixed_powers(self, table: str, index: int, solved: Any) -> None:
        row, identity = self._net[table].loc[index], self._get_identity(table, index)
        result = row if solved is None or not row.in_service else solved[f"res_{table}"].loc[index]
        if table == "gen" and row.slack:
            attributes = {"node": self._get_node(row.bus), "status": int(row.in_service), "u_ref": float(row.vm_pu)}
            self._network.add_element("source", identity, attributes | {"sk": _IDEAL_SHORT_CIRCUIT_POWER})
            return
        if table != "storage":
            self._add_notes(table, [index], "Its voltage control is dropped, and its power is that of the solution")
        for bus_column, p_column, q_column, sign in _FIXED_POWER_ENDS[table]:
            p, q = (1e6 * float(np.nan_to_num(result.get(column, 0))) for column in (p_column, q_column))
            attributes = {"node": self._get_node(row[bus_column]), "status": int(row.in_service), "type": 0}
            part = identity if bus_column == "bus" else identity.derive_part(bus_column)
            self._network.add_element(
                "sym_load" if sign > 0 else "sym_gen", part, attributes | {"p_specified": p, "q_specified": q}
            )

    def _disconnect_unused_buses(self) -> None:
        unused_nodes = {self._get_node(index) for index in self._net.bus.index[~self._net.bus.in_service]}
        for elements in self._network.elements.values():
            for attributes in (element.attributes for element in elements):
                for status, node in _STATUS_NODES.items():
                    if attributes.get(node) in unused_nodes:
                        attributes[status] = 0


def _list_rows(array: Any) -> list[dict[str, Any]]:
    """Returns the elements of a power-grid-model array, without their absent values."""
    rows: list[dict[str, Any]] = [{} for _ in array]
    for name in array.dtype.names:
        column = array[name]
        is_given = np.isfinite(column) if column.dtype.kind == "f" else column != np.iinfo(column.dtype).min
        for row, value, has_value in zip(
            rows, column.tolist(), is_given.reshape(len(rows), -1).all(axis=1) if rows else (), strict=True
        ):
            if has_value:
                row[name] = value
    return rows
