import { useMemo } from "preact/hooks";
import { getJson } from "../api/client";
import { type Element, getBusName, isSensor } from "../grid/network";
import { type BusProps, Section, type SnapshotProps, Table } from "../shell/widgets";
import { listedTopology, selectedBus } from "../state/selection";
import { useSnapshotResource } from "../state/snapshotResource";
import { BadSensors } from "./BadSensors";
import { RejectedStates } from "./RejectedStates";
import { addSensorColumns } from "./sensorColumns";

function BusSensors({ model, snapshot, bus }: BusProps) {
  const busId = model.buses[bus].id;
  const loadUnchecked = () =>
    getJson<{ unchecked: { id: number[] } }>(`estimates/${snapshot.snapshot_id}/sensors?table=unchecked&bus=${busId}`);
  const { value, error, ageNote } = useSnapshotResource(loadUnchecked, String(busId), snapshot.snapshot_id);
  const columns = addSensorColumns<Element>(model, [
    {
      title: "Note",
      renderCell: ({ id }) =>
        value ? value.unchecked.id.includes(id) && "No other reading checks it" : error ? "Not available" : "Loading…",
    },
  ]);
  return (
    <Section
      title="Sensors at the selected bus"
      note={
        <>
          {ageNote && <span>{ageNote}</span>}
          {getBusName(model, bus)}
        </>
      }
    >
      <Table
        rows={model.elementsByBus[bus].filter(isSensor)}
        columns={columns}
        getKey={({ id }) => id}
        hasElementRows
      />
    </Section>
  );
}

export function SensorsPanel({ model, snapshot }: SnapshotProps) {
  const topology = listedTopology.value;
  const excludedSensors = useMemo(
    () => [...model.elements.values()].filter((element) => isSensor(element) && !topology.isInService(element)),
    [model, topology],
  );
  return (
    <>
      <BadSensors model={model} snapshot={snapshot} />
      <RejectedStates model={model} snapshot={snapshot} />
      <Section title="Excluded sensors">
        <Table
          rows={excludedSensors}
          columns={addSensorColumns<Element>(model, [])}
          getKey={({ id }) => id}
          hasElementRows
        />
      </Section>
      <Section title="Missing streams">
        <Table rows={snapshot.missing_streams} columns={[{ title: "Stream", renderCell: String }]} getKey={String} />
      </Section>
      {selectedBus.value !== undefined && <BusSensors model={model} snapshot={snapshot} bus={selectedBus.value} />}
    </>
  );
}
