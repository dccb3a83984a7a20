import { formatLabel } from "../format";
import { CONDITIONS } from "../grid/snapshot";
import { ConditionSymbol } from "../shell/widgets";
import { VOLTAGE_COLORS, VOLTAGE_THRESHOLDS } from "../theme";

export function Legend() {
  return (
    <div class="legend">
      <span>Voltage, pu</span>
      <div class="color-scale">
        {VOLTAGE_COLORS.map((color, index) => (
          <div key={color} style={{ borderColor: color }}>
            <span>{VOLTAGE_THRESHOLDS[index]}</span>
          </div>
        ))}
      </div>
      <span>
        <ConditionSymbol condition="inferred" />
        <i class="dotted-line" />
        Inferred
      </span>
      {CONDITIONS.map((condition) => (
        <span key={condition}>
          <ConditionSymbol condition={condition} />
          <i class={`hatch ${condition}`} />
          {formatLabel(condition)}
        </span>
      ))}
      <span>
        <i class="open-switch" />
        Open
      </span>
    </div>
  );
}
