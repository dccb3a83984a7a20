// Since when a sensor has been rejected.

import { getJson } from "../api/client";
import { formatTime } from "../format";
import type { Element } from "../grid/network";
import type { SnapshotProps } from "../shell/widgets";
import { periodMs } from "../state/live";
import { useSnapshotResource } from "../state/snapshotResource";
import { type TimelineEntry, timelineEntries } from "../state/timeline";

interface Props extends SnapshotProps {
  sensorId: number;
}

/** By bus ID: the IDs of the sensors in its zone that delivered a reading. */
const deliveredIdsByEntry = new WeakMap<TimelineEntry, Map<number, number[]>>();

async function loadDeliveredIds(snapshotId: number, entry: TimelineEntry, busId: number): Promise<number[]> {
  if (entry.quality === "skipped") return [];
  const idsByBus = deliveredIdsByEntry.get(entry) ?? new Map<number, number[]>();
  deliveredIdsByEntry.set(entry, idsByBus);
  const path = `estimates/${snapshotId}/inputs?table=readings&bus=${busId}`;
  const ids = idsByBus.get(busId) ?? (await getJson<{ readings: { id: number[] } }>(path)).readings.id;
  idsByBus.set(busId, ids);
  return ids;
}

/** Finds the first rejection after the last accepted reading. "≤" means that the timeline does not reach that reading. */
async function describeRejectionStart({ model, snapshot, sensorId }: Props): Promise<string> {
  const entries = timelineEntries.peek();
  const busId = model.buses[(model.elements.get(sensorId) as Element).buses[0]].id;
  let firstId = snapshot.snapshot_id;
  for (let id = firstId - periodMs.peek(); ; id -= periodMs.peek()) {
    const entry = entries.get(id);
    if (!entry) return `≤ ${formatTime(firstId)}`;
    if (entry.rejectedSensorIds.has(sensorId)) firstId = id;
    else if ((await loadDeliveredIds(id, entry, busId)).includes(sensorId)) return formatTime(firstId);
  }
}

export function RejectionStart(props: Props) {
  const key = String(props.sensorId);
  const { value } = useSnapshotResource(() => describeRejectionStart(props), key, props.snapshot.snapshot_id);
  return <div class="detail">{value ?? "–"}</div>;
}
