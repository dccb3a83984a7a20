// Loads snapshots and the topology changes that they depend on.

import { signal } from "@preact/signals";
import { getJson } from "../api/client";
import { getColumns } from "../api/columns";
import type { Estimate, RejectedReading, Skip, TopologyChange } from "../api/types";
import { buildSnapshot, type Outcome } from "../grid/snapshot";

/** The topology log from version 2, without gaps. */
export const topologyChanges = signal<TopologyChange[]>([]);

export async function loadChangesUpTo(version: number): Promise<void> {
  const getLoadedVersion = () => topologyChanges.peek().length + 1;
  while (getLoadedVersion() < version) {
    const { changes } = await getJson<{ changes: TopologyChange[] }>(`topology/changes?after=${getLoadedVersion()}`);
    // A concurrent call may have appended some of them.
    const newChanges = changes.filter((change) => change.topology_version > getLoadedVersion());
    topologyChanges.value = [...topologyChanges.peek(), ...newChanges];
  }
}

export async function loadOutcome(snapshotId: number | "latest"): Promise<Outcome> {
  const outcome = await getColumns<Estimate | Skip>(`estimates/${snapshotId}`);
  if (outcome.status === "skipped") return outcome;
  const [{ rejected }] = await Promise.all([
    getJson<{ rejected: RejectedReading[] }>(`estimates/${outcome.snapshot_id}/sensors?table=rejected`),
    loadChangesUpTo(outcome.topology_version),
  ]);
  return buildSnapshot(outcome, rejected);
}
