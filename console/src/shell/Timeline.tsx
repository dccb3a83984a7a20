import { range } from "d3-array";
import { useEffect, useRef, useState } from "preact/hooks";
import { formatInputTime, formatLabel, formatTime } from "../format";
import { newestOutcome, periodMs } from "../state/live";
import { pausedId, pauseOnSnapshot, resumeLiveView } from "../state/selection";
import { TIMELINE_LENGTH, timelineEntries } from "../state/timeline";

function TimelineBar({ snapshotId }: { snapshotId: number }) {
  const entry = timelineEntries.value.get(snapshotId);
  if (!entry) return <span class="bar" />;
  const label = `${formatTime(snapshotId)} ${entry.quality}${entry.detail && `: ${entry.detail}`}`;
  return (
    <button
      type="button"
      class={`bar ${entry.quality}`}
      title={label}
      tabIndex={-1}
      aria-current={snapshotId === pausedId.value}
      onClick={() => pauseOnSnapshot(snapshotId)}
    />
  );
}

/** Shows the paused time, and is empty while the console is live. */
function TimeField() {
  const field = useRef<HTMLInputElement>(null);
  const [isIncomplete, setIncomplete] = useState(false);
  const snapshotId = pausedId.value;
  useEffect(() => {
    // While the user types, the paused time lags the field, and is rounded.
    if (!field.current || (snapshotId !== undefined && field.current === document.activeElement)) return;
    field.current.value = snapshotId === undefined ? "" : formatInputTime(snapshotId);
    setIncomplete(false);
  }, [snapshotId]);
  const checkField = () => setIncomplete(Boolean(field.current?.validity.badInput));
  const pauseAtTime = () => {
    const timeMs = Math.max(new Date(field.current?.value ?? "").getTime(), 0);
    if (Number.isNaN(timeMs)) return;
    setIncomplete(false);
    void pauseOnSnapshot(timeMs - (timeMs % periodMs.value));
  };
  return (
    <>
      <input
        ref={field}
        type="datetime-local"
        step={1}
        max="9999-12-31T23:59:59"
        aria-label="Go to time"
        onChange={pauseAtTime}
        onBlur={checkField}
        onKeyDown={({ key }) => key === "Enter" && checkField()}
      />
      {isIncomplete && <span class="error">Enter both a date and a time</span>}
    </>
  );
}

export function Timeline() {
  const newestId = newestOutcome.value?.snapshot_id;
  if (newestId === undefined) return <div class="timeline" />;
  const currentId = pausedId.value ?? newestId;
  const snapshotIds = range(1 - TIMELINE_LENGTH, 1).map((offset) => newestId + offset * periodMs.value);
  return (
    <section class="timeline" aria-label="Timeline">
      <button type="button" aria-label="Previous snapshot" onClick={() => pauseOnSnapshot(currentId - periodMs.value)}>
        ‹
      </button>
      <button
        type="button"
        aria-label="Next snapshot"
        disabled={currentId >= newestId}
        onClick={() => pauseOnSnapshot(currentId + periodMs.value)}
      >
        ›
      </button>
      {pausedId.value === undefined ? (
        <button type="button" class="playback" onClick={() => pauseOnSnapshot(newestId)}>
          Pause
        </button>
      ) : (
        <button type="button" class="playback primary" onClick={resumeLiveView}>
          Go live
        </button>
      )}
      <TimeField />
      <span class="muted">{formatTime(snapshotIds[0])}</span>
      <div class="bars">
        {snapshotIds.map((id) => (
          <TimelineBar key={id} snapshotId={id} />
        ))}
      </div>
      <span class="muted">{formatTime(newestId)}</span>
      {["published", "degraded", "skipped"].map((quality) => (
        <span key={quality} class="bar-legend">
          <i class={`bar ${quality}`} />
          {formatLabel(quality)}
        </span>
      ))}
    </section>
  );
}
