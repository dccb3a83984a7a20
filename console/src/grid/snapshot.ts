// A published estimate with the indices and rankings that the views share.

import { range } from "d3-array";
import type { Estimate, RejectedReading, Skip } from "../api/types";
import { type ExtremeVoltages, findExtremeVoltages, hasDeenergizedPhase } from "./phases";

/** The reasons for which a bus has no trustworthy operating voltage. */
export const CONDITIONS = ["stale", "unobservable", "suspect", "deenergized"] as const;
export type Condition = (typeof CONDITIONS)[number];
/** An inferred bus has a value, and may be suspect too. */
export type Qualifier = Condition | "inferred";

export interface Snapshot extends Estimate {
  rejected: RejectedReading[];
  /** For each bus, its row in `zones`. */
  zoneByBus: Int32Array;
  /** A bus with one de-energized phase is among the de-energized ones, and may have another condition too. */
  busesByCondition: Record<Qualifier, number[]>;
  extremes: ExtremeVoltages;
}

export type Outcome = Snapshot | Skip;

/** Whether a bus with this status is energized and has a voltage magnitude. */
export function isVoltageStatus(status: string): status is "estimated" | "inferred" | "magnitude_only" {
  return status === "estimated" || status === "inferred" || status === "magnitude_only";
}

export const hasVoltage = ({ buses }: Estimate, bus: number) => isVoltageStatus(buses.status[bus]);
/** Whether the voltage rests in part on the rated range of loads without a reading. */
export const isInferred = ({ buses }: Estimate, bus: number) => buses.status[bus] === "inferred";

export function getCondition(snapshot: Snapshot, bus: number): Condition | undefined {
  const status = snapshot.buses.status[bus];
  if (!isVoltageStatus(status)) return status;
  return snapshot.zones.suspect[snapshot.zoneByBus[bus]] ? "suspect" : undefined;
}

export const getFeederId = (snapshot: Snapshot, bus: number) => snapshot.zones.feeder_id[snapshot.zoneByBus[bus]];

export function buildSnapshot(estimate: Estimate, rejected: RejectedReading[]): Snapshot {
  const zoneById = new Map(Array.from(estimate.zones.id, (id, zone) => [id, zone]));
  const snapshot: Snapshot = {
    ...estimate,
    rejected,
    extremes: findExtremeVoltages(estimate),
    zoneByBus: estimate.buses.zone_id.map((id) => zoneById.get(id) as number),
    busesByCondition: { stale: [], unobservable: [], suspect: [], deenergized: [], inferred: [] },
  };
  for (const bus of estimate.buses.id.keys()) {
    const condition = getCondition(snapshot, bus);
    if (condition) snapshot.busesByCondition[condition].push(bus);
    if (condition !== "deenergized" && hasDeenergizedPhase(snapshot, bus))
      snapshot.busesByCondition.deenergized.push(bus);
    if (isInferred(snapshot, bus)) snapshot.busesByCondition.inferred.push(bus);
  }
  return snapshot;
}

/** Returns the energized buses that have a value, ascending by their lowest or their highest phase. */
export function sortBusesByVoltage(snapshot: Snapshot, extreme: "lowest" | "highest"): number[] {
  const { magnitudes } = snapshot.extremes[extreme];
  return range(magnitudes.length)
    .filter((bus) => hasVoltage(snapshot, bus) && !Number.isNaN(magnitudes[bus]))
    .sort((a, b) => magnitudes[a] - magnitudes[b]);
}
