// A summary of each recent snapshot.

import { signal } from "@preact/signals";
import { formatCount } from "../format";
import type { Outcome, Snapshot } from "../grid/snapshot";

export const TIMELINE_LENGTH = 120;

export interface TimelineEntry {
  quality: "published" | "degraded" | "skipped";
  detail: string;
  rejectedSensorIds: Set<number>;
}

/** By snapshot ID. */
export const timelineEntries = signal(new Map<number, TimelineEntry>());

/** Returns the empty string if the snapshot is not degraded. */
export function describeDegradation({ busesByCondition, missing_streams }: Snapshot): string {
  const problems = (["stale", "unobservable", "suspect"] as const)
    .filter((condition) => busesByCondition[condition].length > 0)
    .map((condition) => formatCount(busesByCondition[condition].length, `${condition} bus`, `${condition} buses`));
  if (missing_streams.length > 0) problems.push(formatCount(missing_streams.length, "missing stream"));
  return problems.join(", ");
}

function summarizeOutcome(outcome: Outcome): TimelineEntry {
  if (outcome.status === "skipped") return { quality: "skipped", detail: outcome.reason, rejectedSensorIds: new Set() };
  const detail = describeDegradation(outcome);
  return {
    quality: detail ? "degraded" : "published",
    detail,
    rejectedSensorIds: new Set(outcome.rejected.map(({ id }) => id)),
  };
}

export function addTimelineEntry(outcome: Outcome): void {
  const entries = new Map(timelineEntries.value).set(outcome.snapshot_id, summarizeOutcome(outcome));
  if (entries.size > TIMELINE_LENGTH) entries.delete(Math.min(...entries.keys()));
  timelineEntries.value = entries;
}
