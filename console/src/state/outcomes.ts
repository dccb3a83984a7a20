// Loads snapshots and the topology changes that they depend on.

import { getJson, hasStatus } from "../api/client";
import { getColumns } from "../api/columns";
import type { Estimate, RejectedReading, Skip } from "../api/types";
import { formatDateAndTime } from "../format";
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
    throw new PermanentError(
      `the snapshot of ${formatDateAndTime(outcome.snapshot_id)} belongs to an earlier network model`,
    );
  }
  return buildSnapshot(outcome, rejected);
}

/** If the cluster does not have the snapshot, the error says which times it has. */
export async function loadSelectedOutcome(snapshotId: number): Promise<Outcome> {
  try {
    return await loadOutcome(snapshotId);
  } catch (error) {
    if (!hasStatus(error, 404) && !hasStatus(error, 410)) throw error;
    const log = await getJson<{ first_retained_snapshot_id: number; last_snapshot_id: number }>("snapshots");
    // It may have been decided between the two requests.
    if (snapshotId >= log.first_retained_snapshot_id && snapshotId <= log.last_snapshot_id)
      return loadOutcome(snapshotId);
    const [selected, first, last] = [snapshotId, log.first_retained_snapshot_id, log.last_snapshot_id].map(
      formatDateAndTime,
    );
    throw new PermanentError(`${selected} is outside the stored snapshots, which are from ${first} to ${last}`);
  }
}
