import { formatFixed, formatLabel, formatQuantity, formatTimeNear } from "../format";
import { getBusName, getFeederName } from "../grid/network";
import { getCondition, getFeederId, isInferred } from "../grid/snapshot";
import { type BusProps, BusVoltage, Properties } from "./widgets";

const formatShare = (share: number) => (share > 0 ? `${Math.ceil(100 * share)}% of the zone` : "");

export function BusCard({ model, snapshot, bus }: BusProps) {
  const { buses, zones } = snapshot;
  const zone = snapshot.zoneByBus[bus];
  const ratedVoltage = model.buses[bus].attributes.u_rated;
  const lastFreshId = zones.last_fresh_snapshot_id[zone];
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
          Voltage: `${formatQuantity(buses.u_pu[bus] * ratedVoltage, "V")} of ${formatQuantity(ratedVoltage, "V")}`,
          "120 V base": formatQuantity(buses.u_pu[bus] * 120, "V"),
          "Sigma, pu": formatFixed(buses.u_sigma_pu[bus], 5),
          "Angle, °": formatFixed((buses.u_angle[bus] * 180) / Math.PI, 2),
          Feeder: getFeederName(model, getFeederId(snapshot, bus)),
          "Bus ID": String(buses.id[bus]),
        }}
      />
    </section>
  );
}
