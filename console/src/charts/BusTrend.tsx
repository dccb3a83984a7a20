import { signal } from "@preact/signals";
import { group, range } from "d3-array";
import { useRef } from "preact/hooks";
import { getColumns } from "../api/columns";
import type { BusHistory } from "../api/types";
import { formatCount } from "../format";
import { getBusName } from "../grid/network";
import { formatPhase, getVoltage, type Voltage } from "../grid/phases";
import { isVoltageStatus } from "../grid/snapshot";
import { type BusProps, ConditionSymbol, Placeholder, Section } from "../shell/widgets";
import { newestOutcome, periodMs } from "../state/live";
import { pausedId } from "../state/selection";
import { useSnapshotResource } from "../state/snapshotResource";
import { BandChart } from "./BandChart";
import { LongTrend } from "./LongTrend";

const SNAPSHOT_COUNTS = [150, 450, 1800];
const DAY_COUNTS = [1, 7, 365];
const DAY_MS = 86_400_000;
const MARKED_STATUSES = ["inferred", "stale", "unobservable", "deenergized"] as const;

interface Sample {
  snapshotId: number;
  status: string;
  isSuspect: boolean;
  voltage: number;
  sigma: number;
  phases: { phase: number; voltage: number; lineVoltage: number; sigma: number }[];
}

function selectValue(sample: Sample, { phase, isBetweenPhases }: Voltage): { voltage: number; sigma: number } {
  const entry = sample.phases.find((candidate) => candidate.phase === phase);
  if (!entry) return sample;
  return isBetweenPhases ? { voltage: entry.lineVoltage, sigma: Number.NaN } : entry;
}

interface Trend {
  busId: number;
  fromId: number;
  samples: Sample[];
}

/** Requests only the snapshots after those that `previous` has of the range. */
async function loadTrend(
  modelVersion: number,
  busId: number,
  fromId: number,
  toId: number,
  previous?: Trend,
): Promise<Trend> {
  const isReusable = previous?.busId === busId && previous.fromId <= fromId;
  const samples = isReusable
    ? previous.samples.filter(({ snapshotId }) => snapshotId >= fromId && snapshotId <= toId)
    : [];
  const firstMissingId = samples.length > 0 ? samples[samples.length - 1].snapshotId + periodMs.value : fromId;
  if (firstMissingId <= toId) {
    const { history, phases } = await getColumns<BusHistory>(
      `buses/${busId}/history?from=${firstMissingId}&to=${toId}&suspect=true`,
    );
    const phaseRows = group(range(phases?.phase.length ?? 0), (row) => phases?.snapshot_id[row]);
    for (const [row, snapshotId] of history.snapshot_id.entries()) {
      samples.push({
        snapshotId,
        // An earlier model may have given the ID to another bus.
        status: history.topology_version[row] < modelVersion ? "absent" : history.status[row],
        isSuspect: Boolean(history.suspect[row]),
        voltage: history.u_pu[row],
        sigma: history.u_sigma_pu[row],
        phases: phases
          ? (phaseRows.get(snapshotId) ?? []).map((index) => ({
              phase: phases.phase[index],
              voltage: phases.u_pu[index],
              lineVoltage: phases.u_line_pu[index],
              sigma: phases.u_sigma_pu[index],
            }))
          : [],
      });
    }
  }
  return { busId, fromId, samples };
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

function SnapshotTrend({ model, snapshot, bus }: BusProps) {
  const snapshotCount = selectedDuration.value;
  const previous = useRef<Trend>();
  const busId = model.buses[bus].id;
  const toId = ((pausedId.value === undefined && newestOutcome.value) || snapshot).snapshot_id;
  const fromId = toId - snapshotCount * periodMs.value;
  const trend = useSnapshotResource(
    () => loadTrend(model.version, busId, fromId, toId, previous.current),
    `${busId}/${snapshotCount}`,
    toId,
  );
  previous.current = trend.value ?? previous.current;
  // An estimate after the displayed one may be of a later model, which may have given the ID to another bus.
  const samples = trend.value?.samples.map((sample) =>
    sample.snapshotId > snapshot.snapshot_id ? { ...sample, status: "absent" } : sample,
  );
  const suspectIds =
    samples?.flatMap(({ snapshotId, status, isSuspect }) => (isSuspect && isVoltageStatus(status) ? snapshotId : [])) ??
    [];
  const conditions = [
    ...MARKED_STATUSES.filter((status) => samples?.some((sample) => sample.status === status)),
    ...(suspectIds.length > 0 ? (["suspect"] as const) : []),
  ];
  const worst = getVoltage(snapshot, bus);
  const note = (
    <>
      {trend.ageNote && <span>{trend.ageNote}</span>}
      {worst.phase && <span>Phase {formatPhase(worst.phase, worst.isBetweenPhases)}</span>}
      <span>{conditions.length > 0 ? "At times" : getBusName(model, bus)}</span>
      {conditions.map((condition) => (
        <ConditionSymbol key={condition} condition={condition} />
      ))}
      <DurationSelector />
    </>
  );
  return (
    <Section title="Trend" note={note}>
      {samples ? (
        <BandChart
          xLabel="Time"
          x={samples.map(({ snapshotId }) => snapshotId)}
          voltages={samples.map((sample) =>
            isVoltageStatus(sample.status) ? selectValue(sample, worst).voltage : Number.NaN,
          )}
          sigmas={samples.map((sample) => selectValue(sample, worst).sigma)}
          suspectX={suspectIds}
        />
      ) : (
        <Placeholder error={trend.error} />
      )}
    </Section>
  );
}

export function BusTrend(props: BusProps) {
  if (selectedDuration.value > 0) return <SnapshotTrend {...props} />;
  const { phase } = getVoltage(props.snapshot, props.bus);
  const note = (
    <>
      <span>{phase ? `Phase ${formatPhase(phase, false)}` : getBusName(props.model, props.bus)}</span>
      <DurationSelector />
    </>
  );
  return (
    <Section title="Trend" note={note}>
      <LongTrend {...props} durationMs={-selectedDuration.value * DAY_MS} phase={phase} />
    </Section>
  );
}
