// Says why the displayed values are not current.

import { formatCount, formatTime } from "../format";
import type { Outcome } from "../grid/snapshot";
import { loadError, newestOutcome, serviceLossReason } from "../state/live";
import { activationNotice, displayedSnapshot, displayMode, pausedOutcome } from "../state/selection";
import { clusterStatus } from "../state/session";
import { isContradicted, switchDoubts } from "../state/switchDoubts";

const MAX_NAMED_SOURCE_COUNT = 3;

function describeSkip(outcome?: Outcome): string | undefined {
  return outcome?.status === "skipped"
    ? `Snapshot ${formatTime(outcome.snapshot_id)} was skipped: ${outcome.reason}`
    : undefined;
}

function describeCause(): string | undefined {
  if (displayMode.value === "service_lost") return `Service lost: ${serviceLossReason.value}`;
  if (displayMode.value === "delayed") return `Delayed: ${loadError.value ?? "a newer snapshot is still loading"}`;
  if (displayMode.value !== "paused") return describeSkip(newestOutcome.value);
  const { value, error } = pausedOutcome.value;
  return error ? `The snapshot is not available: ${error}` : (describeSkip(value) ?? "Paused");
}

function describeLostSources(): string {
  const names = (clusterStatus.value.value?.telemetry ?? []).flatMap(({ name, state }) =>
    state === "receiving" ? [] : name,
  );
  return names.length > MAX_NAMED_SOURCE_COUNT ? formatCount(names.length, "source") : names.join(", ");
}

export function Banner() {
  const cause = describeCause();
  const lostSources = describeLostSources();
  const snapshot = displayedSnapshot.value;
  const contradictionCount = switchDoubts.value.filter(isContradicted).length;
  if (!cause && !lostSources && contradictionCount === 0 && !activationNotice.value) return null;
  return (
    <div class="banner" role="alert">
      {cause && (
        <p>
          <strong>{cause}.</strong>{" "}
          {snapshot
            ? `The values shown are from ${formatTime(snapshot.snapshot_id)} and are not live.`
            : "No values are shown."}
          {displayMode.value === "paused" && " Alarms and Cluster show the present."}
        </p>
      )}
      {activationNotice.value && (
        <p>
          {activationNotice.value}{" "}
          <button
            type="button"
            onClick={() => {
              activationNotice.value = undefined;
            }}
          >
            Dismiss
          </button>
        </p>
      )}
      {lostSources && (
        <p class="telemetry-loss">
          <strong>Telemetry lost: {lostSources}.</strong> New estimates use held or pseudo values for those sensors, or
          none.
        </p>
      )}
      {contradictionCount > 0 && (
        <p class="telemetry-loss">
          <strong>{formatCount(contradictionCount, "switch or tap", "switches or taps")} unknown.</strong> The estimates
          use a state that the device contradicts. See Switching.
        </p>
      )}
    </div>
  );
}
