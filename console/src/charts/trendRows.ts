// Loads the rows of a trend from a bus's history, or from its aggregates.

import { getColumns } from "../api/columns";
import type { AggregateRows, BusHistory } from "../api/types";
import { readPhaseRow } from "../grid/phases";
import { periodMs } from "../state/live";
import type { TrendQuery, TrendRow } from "./trend";

async function loadHistoryRows(query: TrendQuery, fromId: number, toId: number): Promise<TrendRow[]> {
  const { history, phases } = await getColumns<BusHistory>(
    `buses/${query.busId}/history?from=${fromId}&to=${toId}&suspect=true&model_version=${query.modelVersion}`,
  );
  let phaseRow = 0;
  return Array.from(history.snapshot_id).flatMap((timeMs, row) => {
    const snapshot = { timeMs, durationMs: periodMs.value, isSuspect: Boolean(history.suspect[row]) };
    const rows: TrendRow[] = [];
    for (; phases?.snapshot_id[phaseRow] === timeMs; phaseRow++) {
      const { status, magnitude, sigma } = readPhaseRow(phases, phases.snapshot_id, phaseRow, query.isBetweenPhases);
      rows.push({ ...snapshot, phase: phases.phase[phaseRow], status, voltage: magnitude, sigma });
    }
    const values = { status: history.status[row], voltage: history.u_pu[row], sigma: history.u_sigma_pu[row] };
    return rows.length > 0 ? rows : { ...snapshot, phase: 0, ...values };
  });
}

export interface SnapshotRows {
  key: string;
  fromId: number;
  rows: TrendRow[];
}

/** Has the rows of all phases. Requests only the snapshots after those that `previous` has of the range. */
export async function loadSnapshotRows(
  query: TrendQuery,
  fromId: number,
  toId: number,
  previous?: SnapshotRows,
): Promise<SnapshotRows> {
  const key = `${query.busId}/${query.isBetweenPhases}`;
  const isReusable = previous?.key === key && previous.fromId <= fromId;
  const rows = isReusable ? previous.rows.filter(({ timeMs }) => timeMs >= fromId && timeMs <= toId) : [];
  const firstMissingId = rows.length > 0 ? rows[rows.length - 1].timeMs + periodMs.value : fromId;
  const missingRows = firstMissingId <= toId ? await loadHistoryRows(query, firstMissingId, toId) : [];
  return { key, fromId, rows: [...rows, ...missingRows] };
}

/** An interval with an interruption counts as de-energized, because its mean includes the zeros. */
export async function loadIntervalRows(query: TrendQuery, fromMs: number, toMs: number): Promise<TrendRow[]> {
  const table = query.phase === 0 || query.isBetweenPhases ? "service_voltages" : "phases";
  const { [table]: columns } = await getColumns<Record<string, AggregateRows>>(
    `aggregates?bus=${query.busId}&model_version=${query.modelVersion}&table=${table}&from=${Math.max(fromMs, 0)}&to=${toMs}`,
  );
  return Array.from(
    columns.start_time_ms,
    (timeMs, row): TrendRow => ({
      timeMs,
      durationMs: columns.duration_ms[row],
      phase: columns.phase[row],
      status: columns.u_min_pu[row] > 0 ? "estimated" : "deenergized",
      isSuspect: columns.suspect_count[row] > 0,
      voltage: columns.u_mean_pu[row],
      bounds: [columns.u_min_pu[row], columns.u_max_pu[row]],
    }),
  ).filter((_, row) => Boolean(columns.is_line_voltage?.[row]) === query.isBetweenPhases);
}
