// A bus's means, minima and maxima from the aggregates.

import { getColumns } from "../api/columns";
import type { Aggregates } from "../api/types";
import { type BusProps, Placeholder } from "../shell/widgets";
import { useResource } from "../state/resource";
import { pausedId } from "../state/selection";
import { BandChart } from "./BandChart";

const RELOAD_INTERVAL_MS = 60_000;

/** A missing interval is a gap. */
function buildSeries({ aggregates, phases }: Aggregates, phase?: number) {
  const rows = phases ?? aggregates;
  const series = { x: [] as number[], voltages: [] as number[], bounds: [] as [number, number][] };
  const addPoint = (timeMs: number, voltage: number, bounds: [number, number]) => {
    series.x.push(timeMs);
    series.voltages.push(voltage);
    series.bounds.push(bounds);
  };
  let suspectCount = 0;
  let endMs = Number.POSITIVE_INFINITY;
  for (const [row, timeMs] of rows.start_time_ms.entries()) {
    if (phases && phases.phase[row] !== phase) continue;
    if (endMs < timeMs) addPoint(endMs, Number.NaN, [Number.NaN, Number.NaN]);
    endMs = timeMs + rows.duration_ms[row];
    addPoint(timeMs, rows.u_mean_pu[row], [rows.u_min_pu[row], rows.u_max_pu[row]]);
    suspectCount += Number(rows.suspect_count[row] > 0);
  }
  return { ...series, suspectCount };
}

export function LongTrend({
  model,
  snapshot,
  bus,
  durationMs,
  phase,
}: BusProps & { durationMs: number; phase?: number }) {
  const toMs = snapshot.snapshot_id;
  const query = `bus=${model.buses[bus].id}${phase ? "&table=phases" : ""}`;
  const { value, error } = useResource(
    () =>
      getColumns<Aggregates>(`aggregates?${query}&newest_ids=true&from=${Math.max(toMs - durationMs, 0)}&to=${toMs}`),
    `${query}/${durationMs}/${pausedId.value}`,
    Math.floor(toMs / RELOAD_INTERVAL_MS),
  );
  if (!value) return <Placeholder error={error} />;
  const { suspectCount, ...series } = buildSeries(value, phase);
  if (series.x.length === 0) return <p class="message">No interval is complete yet.</p>;
  const legend = `Mean, range${suspectCount > 0 ? ", at times suspect" : ""}`;
  return <BandChart key={legend} xLabel="Date" legend={legend} sigmas={[]} {...series} />;
}
