"""Decodes a JSON or a binary response into the same document."""

import json
import struct
from typing import Any

import numpy as np

Document = dict[str, Any]
"""A decoded JSON object."""

BINARY_MEDIA_TYPE = "application/vnd.gridse.columns"
_BINARY_PREFIX = struct.Struct("<8sQ")
_MAGIC_AND_VERSION = b"GSEC\1\0\0\0"


def _decode_column(column: Document, row_count: int, data: memoryview) -> list[Any]:
    values = np.frombuffer(data, column["dtype"], row_count, column["offset"])
    if "labels" in column:
        labels = [label or None for label in column["labels"]]
        return [labels[code] for code in values.tolist()]
    return np.ma.masked_invalid(values).tolist()


def decode_body(body: bytes) -> Document:
    if not body.startswith(_MAGIC_AND_VERSION):
        return json.loads(body)
    header_end = _BINARY_PREFIX.size + _BINARY_PREFIX.unpack_from(body)[1]
    header, data = json.loads(body[_BINARY_PREFIX.size : header_end]), memoryview(body)[header_end:]
    document = header["metadata"]
    for table in header["tables"]:
        columns = {column["name"]: _decode_column(column, table["row_count"], data) for column in table["columns"]}
        rows = (dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True))
        document[table["name"]] = list(rows) if table["name"] == "zones" else columns
    return document
