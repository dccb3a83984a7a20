"""Encodes sensor readings as a binary frame (docs/file-formats.md)."""

import struct
from collections.abc import Iterable, Mapping
from typing import Any, TypeAlias

import numpy as np
import numpy.typing as npt
import pandas as pd

# Columns by power-grid-model attribute name, or a structured array such as power-grid-model's update data.
SensorTable: TypeAlias = pd.DataFrame | Mapping[str, npt.ArrayLike] | npt.NDArray[np.void]
# Tables by power-grid-model component name.
Frame: TypeAlias = Mapping[str, SensorTable]

FORMAT_VERSION = 1
HELD_ORIGIN = 1
PSEUDO_ORIGIN = 2
# By bit of the column mask.
ATTRIBUTES_BY_QUANTITY = {
    "voltage": ("u_measured", "u_angle_measured", "u_sigma"),
    "power": ("p_measured", "q_measured", "power_sigma", "p_sigma", "q_sigma"),
    "current": ("i_measured", "i_angle_measured", None, "i_sigma", "i_angle_sigma"),
}
# By sensor type.
COMPONENTS = [f"{symmetry}_{quantity}_sensor" for quantity in ATTRIBUTES_BY_QUANTITY for symmetry in ("sym", "asym")]
# The attributes that an asymmetric sensor has once, instead of once per phase.
SCALAR_ATTRIBUTES = {"u_sigma", "power_sigma", "i_sigma", "i_angle_sigma"}


def encode_frame(frame: Frame, held: Iterable[int] = (), pseudo: Iterable[int] = ()) -> bytes:
    """Return the binary form of `frame`, in which NaN and masked values are not delivered.

    `held` and `pseudo` are sensor IDs. Raise ValueError for a malformed table, and for an ID that is in both of them or
    not in `frame`.
    """
    held_ids, pseudo_ids = np.array(list(held)), np.array(list(pseudo))
    if ambiguous_ids := np.intersect1d(held_ids, pseudo_ids).tolist():
        raise ValueError(f"the sensors {ambiguous_ids} are in both held and pseudo")
    absent_ids = np.array([*held_ids, *pseudo_ids])
    blocks = []
    for key, table in frame.items():
        component = getattr(key, "value", key)  # power-grid-model's keys are enumerators.
        ids, columns_by_bit = _validate_columns(component, _extract_columns(table))
        absent_ids = absent_ids[~np.isin(absent_ids, ids)]
        origins = HELD_ORIGIN * np.isin(ids, held_ids) + PSEUDO_ORIGIN * np.isin(ids, pseudo_ids)
        column_mask = sum(1 << bit for bit in columns_by_bit)
        for origin in np.unique(origins):
            is_selected = origins == origin
            header = struct.pack("<HHII", COMPONENTS.index(component), origin, is_selected.sum(), column_mask)
            blocks.append(
                header + b"".join(column[is_selected].tobytes() for column in (ids, *columns_by_bit.values()))
            )
    if len(absent_ids) > 0:
        raise ValueError(f"the held or pseudo sensors {absent_ids.tolist()} are not in the frame")
    return struct.pack("<4sII", b"GSEF", FORMAT_VERSION, len(blocks)) + b"".join(blocks)


def _extract_columns(table: SensorTable) -> dict[str, npt.NDArray[Any]]:
    names = table.dtype.names or () if isinstance(table, np.ndarray) else table.keys()
    return {name: _replace_masked_values(np.ma.asarray(table[name])) for name in names}


def _replace_masked_values(column: np.ma.MaskedArray[Any, Any]) -> npt.NDArray[Any]:
    return np.ma.filled(column.astype("<f8"), np.nan) if np.ma.is_masked(column) else np.asarray(column)


def _validate_columns(
    component: str, columns: dict[str, npt.NDArray[Any]]
) -> tuple[npt.NDArray[Any], dict[int, npt.NDArray[Any]]]:
    """Return the IDs, and the other columns by ascending bit of the column mask, in the format's types."""
    if component not in COMPONENTS:
        raise ValueError(f"unknown component {component!r}; expected one of {COMPONENTS}")
    symmetry, quantity, _ = component.split("_")
    bits = {name: bit for bit, name in enumerate(ATTRIBUTES_BY_QUANTITY[quantity]) if name}
    if columns.keys() - bits.keys() != {"id"}:
        raise ValueError(f"{component}: expected the column 'id' and any of {list(bits)}, got {list(columns)}")
    with np.errstate(invalid="ignore"):
        ids = columns["id"].astype("<i4")
    if ids.ndim != 1 or not np.array_equal(ids, columns["id"]):
        raise ValueError(f"{component}.id: expected a sequence of 32-bit integers, got {columns['id']}")
    names = [name for name in bits if name in columns]
    for name in names:
        expected_shape = (len(ids), 3) if symmetry == "asym" and name not in SCALAR_ATTRIBUTES else ids.shape
        if columns[name].shape != expected_shape:
            raise ValueError(f"{component}.{name}: expected the shape {expected_shape}, got {columns[name].shape}")
    return ids, {bits[name]: columns[name].astype("<f8") for name in names}
