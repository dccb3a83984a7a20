import { groups } from "d3-array";
import { useState } from "preact/hooks";
import { formatFixed, formatQuantity } from "../format";
import { type Extreme, getVoltage } from "../grid/phases";
import { getFeederId } from "../grid/snapshot";
import { BusVoltage, type Column, ElementLink, Section, type SnapshotProps, Table } from "../shell/widgets";
import { busesByDescendingVoltage, busesByVoltage } from "../state/selection";

export function BusesPanel({ model, snapshot }: SnapshotProps) {
  const [isOnePerFeeder, setOnePerFeeder] = useState(true);
  const { stale, unobservable } = snapshot.busesByCondition;
  const rankings: [string, number[], Extreme][] = [
    ["Without a value", [...stale, ...unobservable], "worst"],
    ["Lowest voltages", busesByVoltage.value, "lowest"],
    ["Highest voltages", busesByDescendingVoltage.value, "highest"],
  ];
  const selectRows = (buses: number[]) =>
    isOnePerFeeder ? groups(buses, (bus) => getFeederId(snapshot, bus)).map(([, members]) => members[0]) : buses;
  const makeColumns = (extreme: Extreme): Column<number>[] => [
    { title: "Bus", renderCell: (bus) => <ElementLink model={model} id={model.buses[bus].id} extreme={extreme} /> },
    {
      title: "Rated",
      isRightAligned: true,
      renderCell: (bus) => formatQuantity(model.buses[bus].attributes.u_rated, "V"),
    },
    {
      title: "Voltage, pu",
      isRightAligned: true,
      renderCell: (bus) => <BusVoltage snapshot={snapshot} bus={bus} extreme={extreme} />,
    },
    {
      title: "Sigma",
      isRightAligned: true,
      renderCell: (bus) => formatFixed(getVoltage(snapshot, bus, extreme).sigma, 5),
    },
  ];
  return (
    <>
      <label class="message">
        <input type="checkbox" checked={isOnePerFeeder} onChange={() => setOnePerFeeder(!isOnePerFeeder)} /> Only the
        worst bus of each feeder
      </label>
      {rankings.map(
        ([title, buses, extreme]) =>
          buses.length > 0 && (
            <Section key={title} title={title}>
              <Table
                rows={selectRows(buses)}
                columns={makeColumns(extreme)}
                getKey={(bus) => bus}
                initialRowCount={10}
              />
            </Section>
          ),
      )}
    </>
  );
}
