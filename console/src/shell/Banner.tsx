// Says why the displayed values are not current.

import { formatTime } from "../format";
import type { Outcome } from "../grid/snapshot";
import { newestOutcome, serviceLossReason } from "../state/live";
import { displayedSnapshot, displayMode, pausedOutcome } from "../state/selection";

function describeSkip(outcome?: Outcome): string | undefined {
  return outcome?.status === "skipped"
    ? `Snapshot ${formatTime(outcome.snapshot_id)} was skipped: ${outcome.reason}`
    : undefined;
}

function describeCause(): string | undefined {
  if (displayMode.value === "service_lost") return `Service lost: ${serviceLossReason.value}`;
  if (displayMode.value !== "paused") return describeSkip(newestOutcome.value);
  const { value, error } = pausedOutcome.value;
  return error ? `The snapshot is not available: ${error}` : (describeSkip(value) ?? "Paused");
}

export function Banner() {
  const cause = describeCause();
  const snapshot = displayedSnapshot.value;
  if (!cause) return null;
  return (
    <div class="banner" role="alert">
      <strong>{cause}.</strong>{" "}
      {snapshot
        ? `The values shown are from ${formatTime(snapshot.snapshot_id)} and are not live.`
        : "No values are shown."}
    </div>
  );
}
