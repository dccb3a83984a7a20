import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import { formatCount } from "../format";
import { getBusName } from "../grid/network";
import { formatPhase, listPhases } from "../grid/phases";
import type { Qualifier } from "../grid/snapshot";
import { type BusProps, ConditionSymbol, Placeholder, Section } from "../shell/widgets";
import { newestOutcome, periodMs } from "../state/live";
import { useResource } from "../state/resource";
import { getSelectedPhase, pausedId, selectedPhase } from "../state/selection";
import { useSnapshotResource } from "../state/snapshotResource";
import { BandChart } from "./BandChart";
import { buildTrend, type TrendQuery, type TrendRange } from "./trend";
import { loadIntervalRows, loadSnapshotRows, type SnapshotRows } from "./trendRows";

const SNAPSHOT_COUNTS = [150, 450, 1800];
const DAY_COUNTS = [1, 7, 365];
const DAY_MS = 86_400_000;
const RELOAD_INTERVAL_MS = 60_000;

interface TrendProps extends BusProps {
  query: TrendQuery;
  range: TrendRange;
}

/** A positive value counts snapshots, and a negative one days. It outlasts a skipped snapshot, which has no trend. */
const selectedDuration = signal(SNAPSHOT_COUNTS[0]);

function DurationSelector() {
  const selectDuration = (event: { currentTarget: HTMLSelectElement }) => {
    selectedDuration.value = Number(event.currentTarget.value);
  };
  return (
    <select aria-label="Trend duration" value={selectedDuration.value} onChange={selectDuration}>
      {SNAPSHOT_COUNTS.map((count) => (
        <option key={count} value={count}>
          {(count * periodMs.value) / 60_000} min
        </option>
      ))}
      {DAY_COUNTS.map((count) => (
        <option key={-count} value={-count}>
          {formatCount(count, "day")}
        </option>
      ))}
    </select>
  );
}

function PhaseSelector({ snapshot, bus, query }: TrendProps) {
  const selectPhase = (event: { currentTarget: HTMLSelectElement }) => {
    selectedPhase.value = { bus, phase: Number(event.currentTarget.value) };
  };
  return (
    <select aria-label="Phase" value={query.phase} onChange={selectPhase}>
      {listPhases(snapshot, bus).map((phase) => (
        <option key={phase} value={phase}>
          Phase {formatPhase(phase, query.isBetweenPhases)}
        </option>
      ))}
    </select>
  );
}

function TrendSection(props: TrendProps & { conditions?: Qualifier[]; ageNote?: string; children: ComponentChildren }) {
  const { model, bus, query, conditions = [], ageNote, children } = props;
  const note = (
    <>
      {ageNote && <span>{ageNote}</span>}
      <span>{conditions.length > 0 ? "At times" : getBusName(model, bus)}</span>
      {conditions.map((condition) => (
        <ConditionSymbol key={condition} condition={condition} />
      ))}
      {query.phase > 0 && <PhaseSelector {...props} />}
      <DurationSelector />
    </>
  );
  return (
    <Section title="Trend" note={note}>
      {children}
    </Section>
  );
}

function SnapshotTrend(props: TrendProps) {
  const { query, range } = props;
  const snapshotCount = selectedDuration.value;
  const previous = useRef<SnapshotRows>();
  const { value, error, ageNote } = useSnapshotResource(
    () => loadSnapshotRows(query, range.lastMs - snapshotCount * periodMs.value, range.lastMs, previous.current),
    `${query.busId}/${query.isBetweenPhases}/${snapshotCount}`,
    range.lastMs,
  );
  previous.current = value ?? previous.current;
  const trend = value && buildTrend(value.rows, query.phase, range);
  return (
    <TrendSection {...props} conditions={trend?.conditions} ageNote={ageNote}>
      {trend ? <BandChart xLabel="Time" {...trend} bounds={undefined} /> : <Placeholder error={error} />}
    </TrendSection>
  );
}

function IntervalTrend(props: TrendProps) {
  const { query, range } = props;
  const durationMs = -selectedDuration.value * DAY_MS;
  const { value, error } = useResource(
    () => loadIntervalRows(query, range.lastMs - durationMs, range.lastMs),
    `${query.busId}/${query.isBetweenPhases}/${durationMs}/${pausedId.value}`,
    Math.floor(range.lastMs / RELOAD_INTERVAL_MS),
  );
  // The snapshots between the displayed one and the end of the axis were skipped, so an interval may include them.
  const displayedEndMs = pausedId.value === undefined ? Number.POSITIVE_INFINITY : range.displayedEndMs;
  const trend = value && buildTrend(value, query.phase, { ...range, displayedEndMs });
  const legend = `Mean, range${trend?.conditions.includes("suspect") ? ", at times suspect" : ""}`;
  return (
    <TrendSection {...props} conditions={trend?.conditions}>
      {!trend ? (
        <Placeholder error={error} />
      ) : value.length === 0 ? (
        <p class="message">No complete interval has this voltage yet.</p>
      ) : (
        <BandChart key={legend} xLabel="Date" legend={legend} {...trend} suspectX={[]} />
      )}
    </TrendSection>
  );
}

export function BusTrend(props: BusProps) {
  const { model, snapshot, bus } = props;
  const query = {
    modelVersion: model.version,
    busId: model.buses[bus].id,
    phase: getSelectedPhase(snapshot, bus) ?? 0,
    isBetweenPhases: Boolean(snapshot.buses.ungrounded?.[bus]),
  };
  const range = {
    displayedEndMs: snapshot.snapshot_id + periodMs.value,
    lastMs: ((pausedId.value === undefined && newestOutcome.value) || snapshot).snapshot_id,
  };
  const Trend = selectedDuration.value > 0 ? SnapshotTrend : IntervalTrend;
  return <Trend {...props} query={query} range={range} />;
}
