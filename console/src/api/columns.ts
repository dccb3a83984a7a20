// The API's binary column format (docs/http-api.md).

import { fetchBody } from "./client";

const PREFIX_SIZE = 16;
const FORMAT_VERSION = 1;
const ARRAY_TYPES = { "<i4": Int32Array, "<f8": Float64Array, "|b1": Uint8Array, "|u1": Uint8Array };

interface ColumnHeader {
  name: string;
  dtype: keyof typeof ARRAY_TYPES;
  offset: number;
  labels?: string[];
}

interface ReportHeader {
  metadata: object;
  tables: { name: string; row_count: number; columns: ColumnHeader[] }[];
}

function decodeReport(buffer: ArrayBuffer): object {
  const prefix = new DataView(buffer);
  const version = prefix.getUint32(4, true);
  if (version !== FORMAT_VERSION) {
    throw new Error(`expected column format version ${FORMAT_VERSION}, got ${version}; reload the page`);
  }
  const dataOffset = PREFIX_SIZE + Number(prefix.getBigUint64(8, true));
  const header: ReportHeader = JSON.parse(new TextDecoder().decode(buffer.slice(PREFIX_SIZE, dataOffset)));
  const decodeColumn = ({ dtype, offset, labels }: ColumnHeader, rowCount: number) => {
    const values = new ARRAY_TYPES[dtype](buffer, dataOffset + offset, rowCount);
    return labels ? Array.from(values, (code) => labels[code]) : values;
  };
  const tables = header.tables.map(({ name, row_count, columns }) => [
    name,
    Object.fromEntries(columns.map((column) => [column.name, decodeColumn(column, row_count)])),
  ]);
  return { ...header.metadata, ...Object.fromEntries(tables) };
}

/** Returns the metadata, and each table as an object of columns. Null is NaN or the empty label. */
export async function getColumns<Report>(path: string): Promise<Report> {
  const body = await fetchBody(path, { headers: { Accept: "application/vnd.gridse.columns" } });
  return decodeReport(body.buffer) as Report;
}
