import type { PhaseTable } from "../api/types";
import { formatFixed, formatLabel, formatPerUnit, formatQuantity, formatTimeNear } from "../format";
import { getBusName, getFeederName } from "../grid/network";
import { formatPhase, listPhaseRows, readPhaseRow } from "../grid/phases";
import { getCondition, getFeederId, hasVoltage, isInferred, isVoltageStatus } from "../grid/snapshot";
import { type BusProps, BusVoltage, Properties } from "./widgets";

const formatShare = (share: number) => (share > 0 ? `${Math.ceil(100 * share)}% of the zone` : "");

const formatDegrees = (angle: number) => formatFixed((angle * 180) / Math.PI, 2);

function describePhases(phases: PhaseTable, busId: number, ratedVoltage: number): Record<string, string> {
  const rows = listPhaseRows(phases, busId);
  const hasValue = (row: number) => isVoltageStatus(phases.status[row]);
  const describePhase = (row: number) =>
    hasValue(row)
      ? `${formatPerUnit(phases.u_pu[row])} ± ${formatPerUnit(phases.u_sigma_pu[row])} (1σ) · ${formatQuantity((phases.u_pu[row] * ratedVoltage) / Math.sqrt(3), "V")}`
      : formatLabel(phases.status[row]);
  const lineVoltages = rows.flatMap((row) => {
    const { magnitude } = readPhaseRow(phases, phases.bus_id, row, true);
    return Number.isNaN(magnitude)
      ? []
      : `${formatPhase(phases.phase[row], true)} ${formatQuantity(magnitude * ratedVoltage, "V")}`;
  });
  return {
    ...Object.fromEntries(rows.map((row) => [`Phase ${formatPhase(phases.phase[row])}`, describePhase(row)])),
    "Line to line": lineVoltages.join(", "),
    "Angles, °": rows.map((row) => formatDegrees(hasValue(row) ? phases.u_angle[row] : Number.NaN)).join(", "),
  };
}

export function BusCard({ model, snapshot, bus }: BusProps) {
  const { buses, zones } = snapshot;
  const zone = snapshot.zoneByBus[bus];
  const ratedVoltage = model.buses[bus].attributes.u_rated;
  const lastFreshId = zones.last_fresh_snapshot_id[zone];
  const [voltage, sigma, angle] = [buses.u_pu, buses.u_sigma_pu, buses.u_angle].map((column) =>
    hasVoltage(snapshot, bus) ? column[bus] : Number.NaN,
  );
  const balancedValues = {
    Voltage: `${formatQuantity(voltage * ratedVoltage, "V")} of ${formatQuantity(ratedVoltage, "V")}`,
    "120 V base": formatQuantity(voltage * 120, "V"),
    "Sigma, pu": formatFixed(sigma, 5),
    "Angle, °": formatDegrees(angle),
  };
  return (
    <section class="bus-card" aria-label="Selected bus">
      <h2>{getBusName(model, bus)}</h2>
      <p class="reading">
        <BusVoltage snapshot={snapshot} bus={bus} unit="pu" />
      </p>
      <Properties
        values={{
          Status: formatLabel(getCondition(snapshot, bus) ?? buses.status[bus]),
          Basis: isInferred(snapshot, bus) ? "In part load ratings" : "",
          Reason: formatLabel(buses.reason[bus] || zones.suspect_reason[zone]),
          "Last fresh": lastFreshId ? formatTimeNear(lastFreshId, snapshot.snapshot_id) : "",
          "Held readings": formatShare(zones.held_share[zone]),
          "Load profiles": formatShare(zones.pseudo_share[zone]),
          Ungrounded: buses.ungrounded?.[bus] ? "Only line to line counts" : "",
          ...(snapshot.phases ? describePhases(snapshot.phases, buses.id[bus], ratedVoltage) : balancedValues),
          Feeder: getFeederName(model, getFeederId(snapshot, bus)),
          "Bus ID": String(buses.id[bus]),
        }}
      />
    </section>
  );
}
