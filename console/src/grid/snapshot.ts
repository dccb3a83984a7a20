// A published estimate with the indices and rankings that the views share.

import { range } from "d3-array";
import type { Estimate, RejectedReading, Skip } from "../api/types";

/** The reasons for which a bus has no trustworthy operating voltage. */
export const CONDITIONS = ["stale", "unobservable", "suspect", "deenergized"] as const;
export type Condition = (typeof CONDITIONS)[number];

export interface Snapshot extends Estimate {
  rejected: RejectedReading[];
  /** For each bus, its row in `zones`. */
  zoneByBus: Int32Array;
  busesByCondition: Record<Condition, number[]>;
}

export type Outcome = Snapshot | Skip;

export function hasVoltage({ buses }: Estimate, bus: number): boolean {
  return buses.status[bus] === "estimated" || buses.status[bus] === "magnitude_only";
}

export function getCondition(snapshot: Snapshot, bus: number): Condition | undefined {
  const status = snapshot.buses.status[bus];
  if (status !== "estimated" && status !== "magnitude_only") return status;
  return snapshot.zones.suspect[snapshot.zoneByBus[bus]] ? "suspect" : undefined;
}

export const getFeederId = (snapshot: Snapshot, bus: number) => snapshot.zones.feeder_id[snapshot.zoneByBus[bus]];

export function buildSnapshot(estimate: Estimate, rejected: RejectedReading[]): Snapshot {
  const zoneById = new Map(Array.from(estimate.zones.id, (id, zone) => [id, zone]));
  const snapshot: Snapshot = {
    ...estimate,
    rejected,
    zoneByBus: estimate.buses.zone_id.map((id) => zoneById.get(id) as number),
    busesByCondition: { stale: [], unobservable: [], suspect: [], deenergized: [] },
  };
  for (const bus of estimate.buses.id.keys()) {
    const condition = getCondition(snapshot, bus);
    if (condition) snapshot.busesByCondition[condition].push(bus);
  }
  return snapshot;
}

/** Returns the energized buses that have a value, ascending by voltage. */
export function sortBusesByVoltage(estimate: Estimate): number[] {
  const { u_pu } = estimate.buses;
  return range(u_pu.length)
    .filter((bus) => hasVoltage(estimate, bus))
    .sort((a, b) => u_pu[a] - u_pu[b]);
}
