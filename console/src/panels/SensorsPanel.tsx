import { useMemo } from "preact/hooks";
import { getJson } from "../api/client";
import { type Element, getBusName, isSensor } from "../grid/network";
import { type BusProps, Section, type SnapshotProps, Table } from "../shell/widgets";
import { useResource } from "../state/resource";
import { listedTopology, selectedBus } from "../state/selection";
import { BadSensors } from "./BadSensors";
import { RejectedStates } from "./RejectedStates";
import { addSensorColumns } from "./sensorColumns";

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
        <Table rows={excludedSensors} columns={addSensorColumns<Element>(model, [])} getKey={({ id }) => id} />
      </Section>
      <Section title="Missing streams">
        <Table rows={snapshot.missing_streams} columns={[{ title: "Stream", renderCell: String }]} getKey={String} />
      </Section>
      {selectedBus.value !== undefined && <BusSensors model={model} snapshot={snapshot} bus={selectedBus.value} />}
    </>
  );
}
