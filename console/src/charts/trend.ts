// What the trends of snapshots and of aggregates share: which rows they show, and where they have a gap. Both request
// their rows by the ID and the version of the displayed model, so the cluster follows the bus through other models.

import { isVoltageStatus, type Qualifier } from "../grid/snapshot";

const MARKED_STATUSES = ["inferred", "stale", "unobservable", "deenergized"] as const;

export interface TrendQuery {
  modelVersion: number;
  busId: number;
  /** 0 for the voltage of a balanced estimate. */
  phase: number;
  isBetweenPhases: boolean;
}

/** One voltage of a bus in one snapshot or interval. */
export interface TrendRow {
  timeMs: number;
  durationMs: number;
  phase: number;
  status: string;
  isSuspect: boolean;
  voltage: number;
  /** The edges of the band: a snapshot has the first, and an interval the second. */
  sigma?: number;
  bounds?: [number, number];
}

export interface TrendRange {
  /** No row that is shown has a sample from this time on. */
  displayedEndMs: number;
  /** The newest snapshot, which may be skipped, or the paused one. */
  lastMs: number;
}

/** `rows` are ascending by time. A time without a value of `phase`, up to the end of the axis, is a gap. */
export function buildTrend(rows: TrendRow[], phase: number, { displayedEndMs, lastMs }: TrendRange) {
  const selected = rows.filter((row) => row.phase === phase && row.timeMs + row.durationMs <= displayedEndMs);
  const valid = selected.filter(({ status }) => isVoltageStatus(status));
  const points: (Partial<TrendRow> & { timeMs: number })[] = [];
  let endMs = Math.min(rows[0]?.timeMs ?? lastMs, lastMs);
  for (const row of valid) {
    if (endMs < row.timeMs) points.push({ timeMs: endMs });
    points.push(row);
    endMs = row.timeMs + row.durationMs;
  }
  if (endMs < lastMs) points.push({ timeMs: endMs });
  if (endMs <= lastMs) points.push({ timeMs: lastMs });
  const suspectX = valid.flatMap(({ timeMs, isSuspect }) => (isSuspect ? timeMs : []));
  const conditions: Qualifier[] = MARKED_STATUSES.filter((status) => selected.some((row) => row.status === status));
  if (suspectX.length > 0) conditions.push("suspect");
  return {
    conditions,
    suspectX,
    x: points.map(({ timeMs }) => timeMs),
    voltages: points.map(({ voltage }) => voltage ?? Number.NaN),
    sigmas: points.map(({ sigma }) => sigma ?? Number.NaN),
    bounds: points.map(({ bounds }): [number, number] => bounds ?? [Number.NaN, Number.NaN]),
  };
}
