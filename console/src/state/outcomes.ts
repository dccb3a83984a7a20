// Loads snapshots and the topology changes that they depend on.

import { getJson } from "../api/client";
import { getColumns } from "../api/columns";
import type { Estimate, RejectedReading, Skip } from "../api/types";
import { buildSnapshot, type Outcome } from "../grid/snapshot";
import { PermanentError } from "./resource";
import { loadChangesFrom, loadChangesUpTo, modelVersion } from "./topologyLog";

/** An outcome that is only for the timeline needs no earlier changes. */
export async function loadOutcome(snapshotId: number | "latest", isOnlyForTimeline = false): Promise<Outcome> {
  const outcome = await getColumns<Estimate | Skip>(`estimates/${snapshotId}`);
  if (outcome.status === "skipped") return outcome;
  const [{ rejected }] = await Promise.all([
    getJson<{ rejected: RejectedReading[] }>(`estimates/${outcome.snapshot_id}/sensors?table=rejected`),
    loadChangesUpTo(outcome.topology_version),
  ]);
  if (!isOnlyForTimeline && outcome.topology_version >= modelVersion.peek()) {
    await loadChangesFrom(outcome.topology_version);
  }
  // This follows the requests, because the model may be replaced during them.
  if (outcome.topology_version < modelVersion.peek()) {
    throw new PermanentError(`snapshot ${outcome.snapshot_id} belongs to an earlier network model`);
  }
  return buildSnapshot(outcome, rejected);
}
