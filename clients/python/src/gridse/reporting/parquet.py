"""Writes aggregates as a Parquet file."""

import itertools
from pathlib import Path

import pandas as pd
import pyarrow as pa  # type: ignore[import-untyped]
import pyarrow.parquet as pq  # type: ignore[import-untyped]

from gridse.client import AggregateTable
from gridse.reporting.source import AggregateSource, get_id_column


def write_parquet(source: AggregateSource, table: AggregateTable, from_ms: int, to_ms: int, path: Path) -> int:
    """Return the number of rows. Each has its element's name and feeder, and a bus also its rated voltage."""
    elements = (source.branches if table == "loadings" else source.buses).astype({"name": "category"})

    def convert_part(frame: pd.DataFrame) -> pa.Table:
        frame.insert(0, "start_time", pd.to_datetime(frame.pop("start_time_ms"), unit="ms", utc=True))
        return pa.Table.from_pandas(frame.join(elements, on=get_id_column(table)), preserve_index=False)

    parts = map(convert_part, source.read_parts(table, from_ms, to_ms))
    first_part = next(parts)
    row_count = 0
    with pq.ParquetWriter(path, first_part.schema, compression="zstd") as writer:
        for part in itertools.chain([first_part], parts):
            writer.write_table(part)
            row_count += part.num_rows
    return row_count
