// The voltages that stand for a bus. A balanced estimate has one, and a per-phase estimate one for each phase.

import { bisectLeft, range } from "d3-array";
import type { Estimate, PhaseTable } from "../api/types";

/** The worst voltage is the one that is furthest from 1 pu. */
export type Extreme = "lowest" | "highest" | "worst";

export interface Voltage {
  magnitude: number;
  sigma: number;
  /** From 1. */
  phase?: number;
  /** Whether it is between that phase and the next, as on a bus without a ground. */
  isBetweenPhases?: boolean;
}

/** By bus: the extreme magnitudes, and their rows in the table of phases if there is one. */
export type ExtremeVoltages = Record<Extreme, { magnitudes: Float64Array; rows?: Int32Array }>;

export function formatPhase(phase: number, isBetweenPhases = false): string {
  return "ABCA".slice(phase - 1, phase + Number(isBetweenPhases));
}

export function listPhaseRows({ bus_id }: PhaseTable, busId: number): number[] {
  return range(bisectLeft(bus_id, busId), bisectLeft(bus_id, busId + 1));
}

type PhaseColumns = Omit<PhaseTable, "bus_id">;

/** Returns the row of the phase after that of `row` at the same bus, if the bus has it. */
function findNextPhaseRow(phases: PhaseColumns, keys: ArrayLike<number>, row: number): number | undefined {
  const nextPhase = (phases.phase[row] % 3) + 1;
  const next = nextPhase === 1 ? row - (phases.phase[row - 1] === 1 ? 1 : 2) : row + 1;
  return keys[next] === keys[row] && phases.phase[next] === nextPhase ? next : undefined;
}

/** Returns the status and the value of a phase, or of the voltage to the next. `keys` identifies each row's bus. */
export function readPhaseRow(phases: PhaseColumns, keys: ArrayLike<number>, row: number, isBetweenPhases: boolean) {
  const isDeenergized =
    phases.status[row] === "deenergized" ||
    (isBetweenPhases && phases.status[findNextPhaseRow(phases, keys, row) ?? row] === "deenergized");
  return {
    status: isDeenergized ? "deenergized" : phases.status[row],
    magnitude: isDeenergized ? Number.NaN : (isBetweenPhases ? phases.u_line_pu : phases.u_pu)[row],
    sigma: isBetweenPhases ? Number.NaN : phases.u_sigma_pu[row],
  } as const;
}

/** A de-energized phase has no rank, and neither has a neutral, which the bus's own minimum omits. */
export function findExtremeVoltages({ buses, phases }: Estimate): ExtremeVoltages {
  const createColumns = () =>
    phases
      ? {
          magnitudes: buses.u_pu.map((mean, bus) => (buses.u_min_pu?.[bus] === 0 ? Number.NaN : mean)),
          rows: new Int32Array(buses.id.length).fill(-1),
        }
      : { magnitudes: buses.u_pu };
  const extremes: ExtremeVoltages = { lowest: createColumns(), highest: createColumns(), worst: createColumns() };
  const offerRow = (extreme: Extreme, bus: number, row: number, magnitude: number, getRank: (u: number) => number) => {
    const { magnitudes, rows = new Int32Array() } = extremes[extreme];
    if (rows[bus] >= 0 && getRank(magnitude) <= getRank(magnitudes[bus])) return;
    magnitudes[bus] = magnitude;
    rows[bus] = row;
  };
  for (let row = 0, bus = 0; phases && row < phases.bus_id.length; row++) {
    while (buses.id[bus] < phases.bus_id[row]) bus++;
    const isBetweenPhases = Boolean(buses.ungrounded?.[bus]);
    const { magnitude } = readPhaseRow(phases, phases.bus_id, row, isBetweenPhases);
    if (Number.isNaN(magnitude) || (!isBetweenPhases && magnitude < (buses.u_min_pu?.[bus] ?? 0))) continue;
    offerRow("lowest", bus, row, magnitude, (u) => -u);
    offerRow("highest", bus, row, magnitude, (u) => u);
    offerRow("worst", bus, row, magnitude, (u) => Math.abs(u - 1));
  }
  return extremes;
}

/** A voltage between phases has no sigma. */
export function getVoltage(
  { buses, phases, extremes }: Estimate & { extremes: ExtremeVoltages },
  bus: number,
  extreme: Extreme = "worst",
): Voltage {
  const { magnitudes, rows } = extremes[extreme];
  const row = rows?.[bus] ?? -1;
  if (!phases || row < 0) return { magnitude: magnitudes[bus], sigma: buses.u_sigma_pu[bus] };
  return getRowVoltage(buses, phases, bus, row);
}

export function getRowVoltage(buses: Estimate["buses"], phases: PhaseTable, bus: number, row: number): Voltage {
  const isBetweenPhases = Boolean(buses.ungrounded?.[bus]);
  return { ...readPhaseRow(phases, phases.bus_id, row, isBetweenPhases), phase: phases.phase[row], isBetweenPhases };
}

/** Returns none for a balanced estimate. */
export function listPhases({ buses, phases }: Estimate, bus: number): number[] {
  return phases ? listPhaseRows(phases, buses.id[bus]).map((row) => phases.phase[row]) : [];
}

export function hasDeenergizedPhase({ buses, phases }: Estimate, bus: number): boolean {
  if (!phases || buses.u_min_pu?.[bus] !== 0) return false;
  return listPhaseRows(phases, buses.id[bus]).some((row) => phases.status[row] === "deenergized");
}
