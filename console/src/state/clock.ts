// The cluster's time, which does not depend on how the browser's clock is set.

import { computed, signal } from "@preact/signals";

const TICK_INTERVAL_MS = 100;

const browserTimeMs = signal(Date.now());
/** The cluster's time minus the browser's. It errs on the high side, so that a snapshot never seems too young. */
const offsetMs = signal(Number.POSITIVE_INFINITY);

export const clusterTimeMs = computed(() => browserTimeMs.value + offsetMs.value);

export function startClock(): void {
  const readBrowserTime = () => {
    browserTimeMs.value = Date.now();
  };
  readBrowserTime();
  setInterval(readBrowserTime, TICK_INTERVAL_MS);
}

/** Records a reply that has just arrived, to a request that was sent at the browser's time `requestTimeMs`. */
export function recordClusterTime(clusterTimeMs: number, requestTimeMs: number): void {
  const lowerBoundMs = clusterTimeMs - Date.now();
  const upperBoundMs = clusterTimeMs - requestTimeMs;
  // A delayed reply has wide bounds, and changes nothing.
  if (offsetMs.peek() < lowerBoundMs || offsetMs.peek() > upperBoundMs) offsetMs.value = upperBoundMs;
}
