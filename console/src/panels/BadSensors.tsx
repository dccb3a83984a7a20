import { groups, max, sort } from "d3-array";
import { useState } from "preact/hooks";
import type { RejectedReading } from "../api/types";
import { formatFixed, formatQuantity } from "../format";
import { describeComponent, type Element, getBusName, getElementName, getFeederName } from "../grid/network";
import { formatPhase } from "../grid/phases";
import { foldText, makeMatcher } from "../grid/search";
import { getFeederId, type Snapshot } from "../grid/snapshot";
import { type Column, ConditionSymbol, Section, type SnapshotProps, Table } from "../shell/widgets";
import { useFrozenRows } from "./frozenRows";
import { RejectionStart } from "./RejectionStart";
import { addSensorColumns } from "./sensorColumns";

interface BadSensor {
  id: number;
  /** An element is undefined if a row keeps its height for a reading that is not rejected in this snapshot. */
  readings: (RejectedReading | undefined)[];
  /** In a suspect zone, a wrong switch state may explain the residuals better than bad sensors do. */
  isInSuspectZone: boolean;
}

const UNITS: Record<string, string> = { u: "V", p: "W", q: "var", i: "A" };

function formatReading({ quantity }: RejectedReading, value: number | null): string {
  return formatQuantity(value, quantity.includes("angle") ? "rad" : UNITS[quantity[0]]);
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
      -(max(readings, (reading) => Math.abs(reading?.normalized_residual ?? Number.POSITIVE_INFINITY)) ?? 0),
  );
}

/** Returns `sensors` in the order of `listedIds`, to which it appends new ones. */
function keepOrder(sensors: BadSensor[], listedIds: Set<number>): BadSensor[] {
  const sensorsById = new Map(sensors.map((sensor) => [sensor.id, sensor]));
  for (const { id } of sensors) listedIds.add(id);
  return [...listedIds].flatMap((id) => sensorsById.get(id) ?? []);
}

/** Returns the rows of `layout`, each with as many readings as it has there, followed by the other `sensors`. */
function fillLayout(layout: BadSensor[], sensors: BadSensor[]): BadSensor[] {
  const unlistedSensors = new Map(sensors.map((sensor) => [sensor.id, sensor]));
  const rows = layout.map(({ id, readings }) => {
    const sensor = unlistedSensors.get(id);
    unlistedSensors.delete(id);
    return {
      id,
      isInSuspectZone: sensor?.isInSuspectZone ?? false,
      readings: readings.map((_, index) => sensor?.readings[index]),
    };
  });
  return [...rows, ...unlistedSensors.values()];
}

function makeReadingColumns({ model, snapshot }: SnapshotProps): Column<BadSensor>[] {
  const renderValues = ({ readings }: BadSensor) =>
    readings.map((reading, index) => (
      <div key={reading ? `${reading.phase} ${reading.quantity}` : index}>
        {reading?.phase ? <small title="Phase">{formatPhase(reading.phase)} </small> : null}
        {reading ? formatReading(reading, reading.measured) : "–"}
        <div class="detail">{reading ? formatReading(reading, reading.expected) : "–"}</div>
      </div>
    ));
  const renderResiduals = ({ id, readings, isInSuspectZone }: BadSensor) => (
    <>
      {readings.map((reading, index) => (
        <div key={reading ? `${reading.phase} ${reading.quantity}` : index}>
          {isInSuspectZone && <ConditionSymbol condition="suspect" />} {formatFixed(reading?.normalized_residual, 1)} σ
        </div>
      ))}
      {readings[0] ? (
        <RejectionStart model={model} snapshot={snapshot} sensorId={id} />
      ) : (
        <div class="detail">Not now</div>
      )}
    </>
  );
  return [
    { title: "Measured\nExpected", isRightAligned: true, renderCell: renderValues },
    { title: "Residual\nSince", isRightAligned: true, renderCell: renderResiduals },
  ];
}

/** No row moves while the pointer is in the table. */
function BadSensorTable({ sensors, emptyText, ...props }: SnapshotProps & { sensors: BadSensor[]; emptyText: string }) {
  const { layout, pointerHandlers } = useFrozenRows(sensors);
  return (
    <div {...pointerHandlers}>
      <Table
        rows={fillLayout(layout, sensors)}
        columns={addSensorColumns(props.model, makeReadingColumns(props))}
        getKey={({ id }) => id}
        emptyText={emptyText}
      />
    </div>
  );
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
  const matches = filter ? sensors.filter((sensor) => matchesFilter(foldText(describeSensor(sensor)))) : sensors;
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
      <BadSensorTable
        key={filter}
        model={model}
        snapshot={snapshot}
        sensors={matches}
        emptyText={sensors.length > 0 ? "No bad sensor matches the filter." : "No reading was rejected."}
      />
    </Section>
  );
}
