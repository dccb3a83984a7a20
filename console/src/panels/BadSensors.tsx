import { groups, max, sort } from "d3-array";
import { useState } from "preact/hooks";
import type { RejectedReading } from "../api/types";
import { formatFixed, formatQuantity, formatTime } from "../format";
import { describeComponent, type Element, getBusName, getElementName, getFeederName } from "../grid/network";
import { makeMatcher } from "../grid/search";
import { getFeederId, type Snapshot } from "../grid/snapshot";
import { type Column, ConditionSymbol, Section, type SnapshotProps, Table } from "../shell/widgets";
import { periodMs } from "../state/live";
import { timelineEntries } from "../state/timeline";
import { addSensorColumns } from "./sensorColumns";

interface BadSensor {
  id: number;
  readings: RejectedReading[];
  /** In a suspect zone, a wrong switch state may explain the residuals better than bad sensors do. */
  isInSuspectZone: boolean;
}

const UNITS: Record<string, string> = { u: "V", p: "W", q: "var", i: "A" };

function formatReading({ quantity }: RejectedReading, value: number | null): string {
  return formatQuantity(value, quantity.includes("angle") ? "rad" : UNITS[quantity[0]]);
}

/** Returns the start of the sensor's consecutive rejections up to `snapshotId`, as far as the timeline has them. */
function describeRejectionStart(sensorId: number, snapshotId: number): string {
  const getPreviousEntry = (id: number) => timelineEntries.value.get(id - periodMs.value);
  let firstId = snapshotId;
  while (getPreviousEntry(firstId)?.rejectedSensorIds.has(sensorId)) firstId -= periodMs.value;
  const isExact = (getPreviousEntry(firstId)?.quality ?? "skipped") !== "skipped";
  return `${isExact ? "" : "≤ "}${formatTime(firstId)}`;
}

/** Returns the sensors with a rejected reading, worst first. */
function rankBadSensors({ zones, rejected }: Snapshot): BadSensor[] {
  const suspectZoneIds = new Set(zones.id.filter((_, zone) => zones.suspect[zone]));
  return sort(
    groups(rejected, ({ id }) => id).map(([id, readings]) => ({
      id,
      readings,
      isInSuspectZone: suspectZoneIds.has(readings[0].zone_id),
    })),
    ({ isInSuspectZone }) => isInSuspectZone,
    ({ readings }) =>
      -(max(readings, (reading) => Math.abs(reading.normalized_residual ?? Number.POSITIVE_INFINITY)) ?? 0),
  );
}

/** Returns `sensors` in the order of `listedIds`, from which it removes the others and to which it appends new ones. */
function keepOrder(sensors: BadSensor[], listedIds: Set<number>): BadSensor[] {
  const sensorsById = new Map(sensors.map((sensor) => [sensor.id, sensor]));
  for (const id of listedIds) if (!sensorsById.has(id)) listedIds.delete(id);
  for (const { id } of sensors) listedIds.add(id);
  return [...listedIds].flatMap((id) => sensorsById.get(id) ?? []);
}

function makeReadingColumns(snapshotId: number): Column<BadSensor>[] {
  const renderValues = ({ readings }: BadSensor) =>
    readings.map((reading) => (
      <div key={reading.quantity}>
        {formatReading(reading, reading.measured)}
        <div class="detail">{formatReading(reading, reading.expected)}</div>
      </div>
    ));
  const renderResiduals = ({ id, readings, isInSuspectZone }: BadSensor) => (
    <>
      {readings.map((reading) => (
        <div key={reading.quantity}>
          {isInSuspectZone && <ConditionSymbol condition="suspect" />} {formatFixed(reading.normalized_residual, 1)} σ
        </div>
      ))}
      <div class="detail">{describeRejectionStart(id, snapshotId)}</div>
    </>
  );
  return [
    { title: "Measured\nExpected", isRightAligned: true, renderCell: renderValues },
    { title: "Residual\nSince", isRightAligned: true, renderCell: renderResiduals },
  ];
}

export function BadSensors({ model, snapshot }: SnapshotProps) {
  const [filter, setFilter] = useState("");
  const [listedIds, setListedIds] = useState(new Set<number>());
  const matchesFilter = makeMatcher(filter);
  const describeSensor = ({ id }: BadSensor) => {
    const sensor = model.elements.get(id) as Element;
    const [bus] = sensor.buses;
    const names = [id, sensor.attributes.measured_object].map((elementId) => getElementName(model, elementId));
    return [
      id,
      describeComponent(sensor),
      ...names,
      getBusName(model, bus),
      getFeederName(model, getFeederId(snapshot, bus)),
    ].join(" ");
  };
  const sensors = keepOrder(rankBadSensors(snapshot), listedIds);
  const controls = (
    <>
      <input
        type="search"
        aria-label="Filter bad sensors"
        placeholder="Sensor, bus or feeder"
        value={filter}
        onInput={(event) => setFilter(event.currentTarget.value)}
      />
      <button type="button" onClick={() => setListedIds(new Set())}>
        Sort worst first
      </button>
    </>
  );
  return (
    <Section title="Bad sensors" note={controls}>
      <Table
        rows={filter ? sensors.filter((sensor) => matchesFilter(describeSensor(sensor).toLowerCase())) : sensors}
        columns={addSensorColumns(model, makeReadingColumns(snapshot.snapshot_id))}
        getKey={({ id }) => id}
        emptyText={sensors.length > 0 ? "No bad sensor matches the filter." : "No reading was rejected."}
      />
    </Section>
  );
}
