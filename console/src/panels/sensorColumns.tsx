import { type Element, getElementName } from "../grid/network";
import { type Column, ElementLink } from "../shell/widgets";
import { listedTopology } from "../state/selection";
import type { Model } from "../state/session";
import { ChangeButton } from "./ChangeDialog";

function ExclusionButton({ model, sensor }: { model: Model; sensor: Element }) {
  const isUsed = listedTopology.value.isInService(sensor);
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
export function addSensorColumns<Row extends { id: number }>(model: Model, columns: Column<Row>[]): Column<Row>[] {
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
