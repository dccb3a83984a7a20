import { range, sort } from "d3-array";
import { getColumns } from "../api/columns";
import type { ZoneReport } from "../api/types";
import { formatFixed, formatLabel } from "../format";
import { getFeederName } from "../grid/network";
import { listPhaseRows } from "../grid/phases";
import type { Snapshot } from "../grid/snapshot";
import {
  type BusProps,
  type Column,
  ConditionSymbol,
  ElementLink,
  Placeholder,
  Section,
  type SnapshotProps,
  Table,
} from "../shell/widgets";
import { focusBuses, selectedBus } from "../state/selection";
import { useSnapshotResource } from "../state/snapshotResource";

const METER_RANGE_SIGMA = 8;

type Values = Record<"u_pu" | "u_angle", Float64Array>;

function haveEqualValues(first: Values, firstRow: number, second: Values, secondRow: number): boolean {
  return (["u_pu", "u_angle"] as const).every((key) => Object.is(first[key][firstRow], second[key][secondRow]));
}

/** Compares what a zone reported for each of its border buses with the network-wide estimate. */
async function compareBorderBuses(snapshot: Snapshot, zoneId: number) {
  const { buses, phases } = await getColumns<ZoneReport>(`estimates/${snapshot.snapshot_id}/zones/${zoneId}`);
  return range(buses.id.length)
    .filter((row) => buses.border[row])
    .map((row) => {
      const expected = snapshot.phases;
      // A zone may hold only some phases of another zone's bus.
      const isIdentical =
        phases && expected
          ? listPhaseRows(phases, buses.id[row]).every((held) =>
              listPhaseRows(expected, buses.id[row]).some((other) => haveEqualValues(phases, held, expected, other)),
            )
          : haveEqualValues(buses, row, snapshot.buses, snapshot.buses.id.indexOf(buses.id[row]));
      const comparison = Number.isNaN(buses.u_pu[row])
        ? formatLabel(buses.status[row])
        : isIdentical
          ? "Identical"
          : "Different";
      return { id: buses.id[row], voltage: buses.u_pu[row], comparison };
    });
}

function BorderBuses({ model, snapshot, bus }: BusProps) {
  const zoneId = snapshot.buses.zone_id[bus];
  const { value, error, ageNote } = useSnapshotResource(
    () => compareBorderBuses(snapshot, zoneId),
    String(zoneId),
    snapshot.snapshot_id,
  );
  return (
    <Section
      title="Border buses"
      note={
        <>
          {ageNote && <span>{ageNote}</span>}Zone {zoneId}, after reconciliation
        </>
      }
    >
      {value ? (
        <Table
          rows={value}
          getKey={({ id }) => id}
          emptyText="The selected bus's zone has no border."
          columns={[
            { title: "Bus", renderCell: ({ id }) => <ElementLink model={model} id={id} /> },
            { title: "In this zone, pu", isRightAligned: true, renderCell: ({ voltage }) => formatFixed(voltage, 6) },
            { title: "In the estimate", isRightAligned: true, renderCell: ({ comparison }) => comparison },
          ]}
        />
      ) : (
        <Placeholder error={error} />
      )}
    </Section>
  );
}

export function BordersPanel({ model, snapshot }: SnapshotProps) {
  const { zones } = snapshot;
  const disagreements = zones.border_disagreement_sigma;
  const rankedZones = sort(range(zones.id.length), (zone) => -disagreements[zone]);
  const getZoneId = (zone: number) => zones.id[zone];
  const focusZone = (zone: number) => focusBuses(model.supplyOrder.filter((bus) => snapshot.zoneByBus[bus] === zone));
  const zoneColumn: Column<number> = {
    title: "Zone",
    renderCell: (zone) => (
      <button type="button" class="link" onClick={() => focusZone(zone)}>
        {zones.suspect[zone] ? <ConditionSymbol condition="suspect" /> : null}{" "}
        {getFeederName(model, zones.feeder_id[zone])} <span class="muted">{zones.id[zone]}</span>
      </button>
    ),
  };
  const renderCause = (zone: number) => (
    <>
      {formatLabel(zones.suspect_reason[zone])}
      {!Number.isNaN(zones.suspect_element_id[zone]) && (
        <div class="detail">
          <ElementLink model={model} id={zones.suspect_element_id[zone]} />
        </div>
      )}
    </>
  );
  const renderDisagreement = (zone: number) => (
    <>
      <meter max={METER_RANGE_SIGMA} value={disagreements[zone]} /> {formatFixed(disagreements[zone], 1)} σ
    </>
  );
  return (
    <>
      <Section title="Suspect zones">
        <Table
          rows={rankedZones.filter((zone) => zones.suspect[zone])}
          getKey={getZoneId}
          emptyText="No zone failed a check."
          columns={[zoneColumn, { title: "Likely cause", renderCell: renderCause }]}
        />
      </Section>
      <Section title="Border agreement" note="Before reconciliation, worst first">
        <Table
          rows={rankedZones.filter((zone) => Number.isFinite(disagreements[zone]))}
          getKey={getZoneId}
          columns={[zoneColumn, { title: "Disagreement", isRightAligned: true, renderCell: renderDisagreement }]}
        />
      </Section>
      {selectedBus.value !== undefined && <BorderBuses model={model} snapshot={snapshot} bus={selectedBus.value} />}
    </>
  );
}
