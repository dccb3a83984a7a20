import { sort } from "d3-array";
import { useMemo } from "preact/hooks";
import { getJson } from "../api/client";
import type { RejectedReading } from "../api/types";
import { formatFixed, formatQuantity, formatTime } from "../format";
import { type Element, getBusName, getElementName, isSensor } from "../grid/network";
import {
  type BusProps,
  type Column,
  ConditionSymbol,
  ElementLink,
  Section,
  type SnapshotProps,
  Table,
} from "../shell/widgets";
import { periodMs } from "../state/live";
import { useResource } from "../state/resource";
import { newestTopology, selectedBus } from "../state/selection";
import type { Model } from "../state/session";
import { timelineEntries } from "../state/timeline";
import { ChangeButton } from "./ChangeDialog";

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

function ExclusionButton({ model, sensor }: { model: Model; sensor: Element }) {
  const isUsed = newestTopology.value.isInService(sensor);
  const effect = isUsed
    ? "Estimates will ignore this sensor until it is restored. Buses that depend on it can become unobservable."
    : "Estimates will use this sensor's readings again.";
  return (
    <ChangeButton
      model={model}
      element={sensor}
      action={isUsed ? "Exclude" : "Restore"}
      attributes={{ status: Number(!isUsed) }}
      effect={effect}
    />
  );
}

/** Returns `columns` between the sensor's name and its exclusion button. */
function addSensorColumns<Row extends { id: number }>(model: Model, columns: Column<Row>[]): Column<Row>[] {
  const getSensor = ({ id }: Row) => model.elements.get(id) as Element;
  const renderName = (row: Row) => {
    const { attributes, buses } = getSensor(row);
    const locationId =
      attributes.measured_object in model.names ? attributes.measured_object : model.buses[buses[0]].id;
    return (
      <>
        <ElementLink model={model} id={locationId} />
        <div class="detail">{getElementName(model, row.id)}</div>
      </>
    );
  };
  return [
    { title: "Sensor", renderCell: renderName },
    ...columns,
    { title: "", isRightAligned: true, renderCell: (row) => <ExclusionButton model={model} sensor={getSensor(row)} /> },
  ];
}

function RejectedReadings({ model, snapshot }: SnapshotProps) {
  // In a suspect zone, a wrong switch state may explain the residuals better than bad sensors do.
  const suspectZoneIds = new Set(snapshot.zones.id.filter((_, zone) => snapshot.zones.suspect[zone]));
  const isInSuspectZone = (row: RejectedReading) => suspectZoneIds.has(row.zone_id);
  const columns = addSensorColumns<RejectedReading>(model, [
    {
      title: "Measured\nExpected",
      isRightAligned: true,
      renderCell: (row) => (
        <>
          {formatReading(row, row.measured)}
          <div class="detail">{formatReading(row, row.expected)}</div>
        </>
      ),
    },
    {
      title: "Residual\nSince",
      isRightAligned: true,
      renderCell: (row) => (
        <>
          {isInSuspectZone(row) && <ConditionSymbol condition="suspect" />} {formatFixed(row.normalized_residual, 1)} σ
          <div class="detail">{describeRejectionStart(row.id, snapshot.snapshot_id)}</div>
        </>
      ),
    },
  ]);
  const rows = sort(
    snapshot.rejected,
    isInSuspectZone,
    (row) => -Math.abs(row.normalized_residual ?? Number.POSITIVE_INFINITY),
  );
  return (
    <Section title="Bad sensors" note="Rejected in this snapshot, worst first">
      <Table
        rows={rows}
        columns={columns}
        getKey={(row) => `${row.id}/${row.quantity}`}
        emptyText="No reading was rejected."
      />
    </Section>
  );
}

function BusSensors({ model, snapshot, bus }: BusProps) {
  const busId = model.buses[bus].id;
  const loadUnchecked = () =>
    getJson<{ unchecked: { id: number[] } }>(`estimates/${snapshot.snapshot_id}/sensors?table=unchecked&bus=${busId}`);
  const uncheckedIds = useResource(loadUnchecked, String(busId), snapshot.snapshot_id).value?.unchecked.id;
  const columns = addSensorColumns<Element>(model, [
    { title: "Note", renderCell: ({ id }) => uncheckedIds?.includes(id) && "No other reading checks it" },
  ]);
  return (
    <Section title="Sensors at the selected bus" note={getBusName(model, bus)}>
      <Table rows={model.elementsByBus[bus].filter(isSensor)} columns={columns} getKey={({ id }) => id} />
    </Section>
  );
}

export function SensorsPanel({ model, snapshot }: SnapshotProps) {
  const topology = newestTopology.value;
  const excludedSensors = useMemo(
    () => [...model.elements.values()].filter((element) => isSensor(element) && !topology.isInService(element)),
    [model, topology],
  );
  return (
    <>
      <RejectedReadings model={model} snapshot={snapshot} />
      <Section title="Excluded sensors">
        <Table rows={excludedSensors} columns={addSensorColumns<Element>(model, [])} getKey={({ id }) => id} />
      </Section>
      <Section title="Missing streams">
        <Table rows={snapshot.missing_streams} columns={[{ title: "Stream", renderCell: String }]} getKey={String} />
      </Section>
      {selectedBus.value !== undefined && <BusSensors model={model} snapshot={snapshot} bus={selectedBus.value} />}
    </>
  );
}
