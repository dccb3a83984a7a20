// The network-wide figures of the displayed snapshot.

import { max } from "d3-array";
import type { ComponentChildren } from "preact";
import { formatFixed, formatInteger, formatLabel } from "../format";
import type { Extreme } from "../grid/phases";
import { CONDITIONS } from "../grid/snapshot";
import {
  busesByDescendingVoltage,
  busesByVoltage,
  displayedSnapshot,
  focusBuses,
  selectPanel,
} from "../state/selection";
import { HIGH_VOLTAGE_PU, isOutsideBand, LOW_VOLTAGE_PU } from "../theme";
import { BusVoltage, ConditionSymbol } from "./widgets";

function Figure({ title, onClick, children }: { title: string; onClick?: () => void; children: ComponentChildren }) {
  return (
    <button type="button" disabled={!onClick} onClick={onClick}>
      <span class="muted">{title}</span> <strong>{children}</strong>
    </button>
  );
}

const makeFocusHandler = (buses: number[], extreme?: Extreme) =>
  buses.length > 0 ? () => focusBuses(buses, extreme) : undefined;

export function Summary() {
  const snapshot = displayedSnapshot.value;
  if (!snapshot) return <div class="summary" />;
  const sortedBuses = busesByVoltage.value;
  const outliers = sortedBuses.filter((bus) => isOutsideBand(snapshot.extremes.worst.magnitudes[bus]));
  const extremes = { lowest: sortedBuses.slice(0, 1), highest: busesByDescendingVoltage.value.slice(0, 1) };
  return (
    <section class="summary" aria-label="Summary">
      {(["lowest", "highest"] as const).map((extreme) => (
        <Figure
          key={extreme}
          title={`${formatLabel(extreme)} voltage`}
          onClick={makeFocusHandler(extremes[extreme], extreme)}
        >
          {sortedBuses.length > 0 ? (
            <BusVoltage snapshot={snapshot} bus={extremes[extreme][0]} extreme={extreme} unit="pu" />
          ) : (
            "–"
          )}
        </Figure>
      ))}
      <Figure title={`Outside ${LOW_VOLTAGE_PU}–${HIGH_VOLTAGE_PU}`} onClick={makeFocusHandler(outliers)}>
        {formatInteger(outliers.length)} <small>of {formatInteger(sortedBuses.length)}</small>
      </Figure>
      <Figure title="Border disagreement" onClick={() => selectPanel("Borders")}>
        {formatFixed(max(snapshot.zones.border_disagreement_sigma), 1)} <small>σ max</small>
      </Figure>
      {(["inferred", ...CONDITIONS] as const).map((condition) => {
        const buses = snapshot.busesByCondition[condition];
        return (
          <Figure key={condition} title={`${formatLabel(condition)} buses`} onClick={makeFocusHandler(buses)}>
            {formatInteger(buses.length)} {buses.length > 0 && <ConditionSymbol condition={condition} />}
          </Figure>
        );
      })}
      <Figure title="Missing streams" onClick={() => selectPanel("Sensors")}>
        {formatInteger(snapshot.missing_streams.length)}
      </Figure>
    </section>
  );
}
