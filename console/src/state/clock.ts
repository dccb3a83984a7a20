// The cluster's time, which does not depend on how the browser's clock is set.

import { computed, signal } from "@preact/signals";

const TICK_INTERVAL_MS = 100;

/** Date.now() minus performance.now(), as of the last step of either. */
let wallClockOffsetMs = Date.now() - performance.now();
let forwardStepSumMs = 0;

/**
 * Returns a time that advances at least as much as real time. performance.now() stops while some systems sleep, so each
 * forward step of Date.now() against it is added. A backward step is not.
 */
export function readLocalTime(): number {
  const monotonicTimeMs = performance.now();
  const offsetMs = Date.now() - monotonicTimeMs;
  // The two clocks' resolutions would otherwise add up to a drift.
  if (Math.abs(offsetMs - wallClockOffsetMs) > TICK_INTERVAL_MS) {
    forwardStepSumMs += Math.max(offsetMs - wallClockOffsetMs, 0);
    wallClockOffsetMs = offsetMs;
  }
  return monotonicTimeMs + forwardStepSumMs;
}

const localTimeMs = signal(readLocalTime());
/** The cluster's time minus the local time. It errs on the high side, so that a snapshot never seems too young. */
const offsetMs = signal(Number.POSITIVE_INFINITY);

export const clusterTimeMs = computed(() => localTimeMs.value + offsetMs.value);

export function startClock(): void {
  const updateLocalTime = () => {
    localTimeMs.value = readLocalTime();
  };
  updateLocalTime();
  setInterval(updateLocalTime, TICK_INTERVAL_MS);
}

/** Records a reply that has just arrived, to a request that was sent at the local time `requestTimeMs`. */
export function recordClusterTime(clusterTimeMs: number, requestTimeMs: number): void {
  const lowerBoundMs = clusterTimeMs - readLocalTime();
  const upperBoundMs = clusterTimeMs - requestTimeMs;
  // A delayed reply has wide bounds, and changes nothing.
  if (offsetMs.peek() < lowerBoundMs || offsetMs.peek() > upperBoundMs) offsetMs.value = upperBoundMs;
}
