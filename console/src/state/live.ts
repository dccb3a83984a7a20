// Follows the cluster's outcomes, and judges by their age whether they are current.

import { batch, computed, signal } from "@preact/signals";
import { describeError, getJson } from "../api/client";
import type { Outcome, Snapshot } from "../grid/snapshot";
import { clusterTimeMs } from "./clock";
import { loadOutcome } from "./outcomes";
import { loadWithRetries, settleResource, waitForDuration } from "./resource";
import { addTimelineEntry, TIMELINE_LENGTH, timelineEntries } from "./timeline";

const RETRY_DELAY_MS = 500;
// Short enough to leave a silent gateway before the displayed snapshot is too old.
const LONG_POLL_MS = 1_000;
const INITIAL_SNAPSHOT_COUNT = 30;

export const periodMs = signal(0);
/** The age at which a snapshot's successor is overdue. */
export const maxAgeMs = signal(0);
export const newestOutcome = signal<Outcome | undefined>(undefined);
export const newestSnapshot = signal<Snapshot | undefined>(undefined);
/** Why the newest decided snapshot could not be loaded. */
export const loadError = signal<string | undefined>(undefined);

const newestDecidedId = signal<number | undefined>(undefined);
const connectionError = signal<string | undefined>(undefined);
let oldestLoadableId = 0;
let isLoading = false;

const isTooOld = (snapshotId?: number) => snapshotId !== undefined && clusterTimeMs.value - snapshotId > maxAgeMs.value;
const isDecisionOverdue = computed(() => isTooOld(newestDecidedId.value));
export const isOutcomeOutdated = computed(() => isTooOld(newestOutcome.value?.snapshot_id));

/** Why the console knows of no current outcome. */
export const serviceLossReason = computed(() => {
  if (newestOutcome.value && !isOutcomeOutdated.value) return undefined;
  return connectionError.value ?? (isDecisionOverdue.value ? "the next snapshot is overdue" : undefined);
});

function recordOutcome(outcome: Outcome): void {
  const isNewerThan = (other?: Outcome) => !other || outcome.snapshot_id > other.snapshot_id;
  batch(() => {
    addTimelineEntry(outcome);
    if (outcome.status === "published" && isNewerThan(newestSnapshot.value)) newestSnapshot.value = outcome;
    if (isNewerThan(newestOutcome.value)) {
      newestOutcome.value = outcome;
      loadError.value = undefined;
    }
  });
}

/** Forgets the estimates of the previous model, and loads the newest one of the current model. */
export function resetOutcomes(): void {
  newestOutcome.value = undefined;
  newestSnapshot.value = undefined;
  timelineEntries.value = new Map();
  // The newest estimate can be older than the timeline. Without it, the console waits for the next one.
  void loadWithRetries(
    () => loadOutcome("latest").then(recordOutcome),
    () => {},
    () => !newestSnapshot.peek(),
  );
}

/** Returns the newest decided snapshot that the timeline lacks. */
function findMissingId(): number | undefined {
  for (let age = 0; newestDecidedId.value && age < TIMELINE_LENGTH; age++) {
    const id = newestDecidedId.value - age * periodMs.value;
    if (id >= oldestLoadableId && !timelineEntries.value.has(id)) return id;
  }
  return undefined;
}

/** Loads one outcome at a time, newest first, so that a slow connection causes gaps in the timeline instead of lag. */
async function loadMissingOutcomes(): Promise<void> {
  if (isLoading) return;
  isLoading = true;
  for (let id = findMissingId(); id !== undefined; id = findMissingId()) {
    try {
      recordOutcome(await loadOutcome(id, id < (newestSnapshot.value?.snapshot_id ?? 0)));
    } catch (error) {
      // Only the newest outcome is retried. An older one may precede the cluster's first, or have expired.
      if (id !== newestDecidedId.value) {
        oldestLoadableId = id + periodMs.value;
      } else {
        loadError.value = describeError(error);
        await waitForDuration(RETRY_DELAY_MS);
      }
    }
  }
  isLoading = false;
}

async function waitForDecision(): Promise<void> {
  const afterId = newestDecidedId.value ?? 0;
  const path = `snapshots?after=${afterId}&wait_ms=${LONG_POLL_MS}`;
  const { last_snapshot_id } = await getJson<{ last_snapshot_id: number }>(path, { waitMs: LONG_POLL_MS });
  oldestLoadableId ||= last_snapshot_id - INITIAL_SNAPSHOT_COUNT * periodMs.value;
  newestDecidedId.value = Math.max(last_snapshot_id, afterId);
}

export async function followOutcomes(): Promise<never> {
  while (true) {
    connectionError.value = (await settleResource(waitForDecision())).error;
    if (connectionError.value === undefined) void loadMissingOutcomes();
    else await waitForDuration(RETRY_DELAY_MS);
  }
}
