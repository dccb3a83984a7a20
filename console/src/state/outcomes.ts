// Loads snapshots and the topology changes that they depend on.

import { signal } from "@preact/signals";
import { getJson } from "../api/client";
import { getColumns } from "../api/columns";
import type { Estimate, RejectedReading, Skip, TopologyChange } from "../api/types";
import { buildSnapshot, type Outcome } from "../grid/snapshot";

/** The topology version that activated the loaded model. Every view indexes that model's buses. */
export const modelVersion = signal(1);
/** The topology log after `modelVersion`, without gaps. */
export const topologyChanges = signal<TopologyChange[]>([]);

export async function loadChangesUpTo(version: number): Promise<void> {
  const getLoadedVersion = () => modelVersion.peek() + topologyChanges.peek().length;
  while (getLoadedVersion() < version) {
    const { changes } = await getJson<{ changes: TopologyChange[] }>(`topology/changes?after=${getLoadedVersion()}`);
    if (changes.some((change) => change.model_version !== modelVersion.peek())) {
      location.reload();
      return new Promise(() => {}); // No caller continues while the page unloads.
    }
    // A concurrent call may have appended some of them.
    const newChanges = changes.filter((change) => change.topology_version > getLoadedVersion());
    topologyChanges.value = [...topologyChanges.peek(), ...newChanges];
  }
}

export async function loadOutcome(snapshotId: number | "latest"): Promise<Outcome> {
  const outcome = await getColumns<Estimate | Skip>(`estimates/${snapshotId}`);
  if (outcome.status === "skipped") return outcome;
  if (outcome.topology_version < modelVersion.peek()) {
    throw new Error(`snapshot ${outcome.snapshot_id} belongs to an earlier network model`);
  }
  const [{ rejected }] = await Promise.all([
    getJson<{ rejected: RejectedReading[] }>(`estimates/${outcome.snapshot_id}/sensors?table=rejected`),
    loadChangesUpTo(outcome.topology_version),
  ]);
  return buildSnapshot(outcome, rejected);
}
