// Follows the gateway's outcomes, and detects when they stop arriving.

import { batch, signal } from "@preact/signals";
import { describeError, followDecisions } from "../api/client";
import type { Outcome, Snapshot } from "../grid/snapshot";
import { loadOutcome } from "./outcomes";
import { waitForDuration } from "./resource";
import { addTimelineEntry, TIMELINE_LENGTH, timelineEntries } from "./timeline";

const RETRY_DELAY_MS = 500;
const INITIAL_SNAPSHOT_COUNT = 30;
// A skip is decided 0.7 periods after its snapshot, so consecutive outcomes can be 1.7 periods apart.
const OUTCOME_TIMEOUT_PERIODS = 1.85;

export const periodMs = signal(0);
export const newestOutcome = signal<Outcome | undefined>(undefined);
export const newestSnapshot = signal<Snapshot | undefined>(undefined);
/** Why no outcomes arrive. Only a newer outcome clears it; a reconnection does not. */
export const serviceLossReason = signal<string | undefined>(undefined);

let decidedRange: { firstId: number; lastId: number } | undefined;
let isLoading = false;
let watchdogTimer: number | undefined;

function restartWatchdog(): void {
  clearTimeout(watchdogTimer);
  serviceLossReason.value = undefined;
  watchdogTimer = setTimeout(() => {
    serviceLossReason.value ??= "the next snapshot is overdue";
  }, OUTCOME_TIMEOUT_PERIODS * periodMs.value);
}

function recordOutcome(outcome: Outcome): void {
  const isNewerThan = (other?: Outcome) => !other || outcome.snapshot_id > other.snapshot_id;
  batch(() => {
    addTimelineEntry(outcome);
    if (outcome.status === "published" && isNewerThan(newestSnapshot.value)) newestSnapshot.value = outcome;
    if (isNewerThan(newestOutcome.value)) {
      newestOutcome.value = outcome;
      restartWatchdog();
    }
  });
}

/** Returns the newest decided snapshot that the timeline lacks. */
function findMissingId(): number | undefined {
  for (let age = 0; decidedRange && age < TIMELINE_LENGTH; age++) {
    const id = decidedRange.lastId - age * periodMs.value;
    if (id >= decidedRange.firstId && !timelineEntries.value.has(id)) return id;
  }
  return undefined;
}

/** Loads one outcome at a time, newest first, so that a slow connection causes gaps in the timeline instead of lag. */
async function loadMissingOutcomes(): Promise<void> {
  if (isLoading) return;
  isLoading = true;
  for (let id = findMissingId(); id !== undefined; id = findMissingId()) {
    try {
      recordOutcome(await loadOutcome(id));
    } catch {
      // Only the newest outcome is retried. An older one may precede the cluster's first, or have expired.
      if (decidedRange && id < decidedRange.lastId) decidedRange.firstId = id + periodMs.value;
      else await waitForDuration(RETRY_DELAY_MS);
    }
  }
  isLoading = false;
}

function recordDecision(snapshotId: number): void {
  const firstId = decidedRange?.firstId ?? snapshotId - INITIAL_SNAPSHOT_COUNT * periodMs.value;
  decidedRange = { firstId, lastId: Math.max(snapshotId, decidedRange?.lastId ?? snapshotId) };
  void loadMissingOutcomes();
}

export async function followOutcomes(): Promise<never> {
  restartWatchdog();
  // The newest estimate can be older than the timeline. Without it, the console waits for the next one.
  loadOutcome("latest").then(recordOutcome, () => {});
  while (true) {
    await followDecisions(recordDecision).catch((error) => {
      serviceLossReason.value = describeError(error);
    });
    await waitForDuration(RETRY_DELAY_MS);
  }
}
