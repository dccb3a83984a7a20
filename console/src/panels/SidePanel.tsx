import { alarmList, alarms } from "../state/alarms";
import { displayedSnapshot, type PanelName, pausedId, selectedPanel, selectPanel } from "../state/selection";
import { clusterStatus, type Model } from "../state/session";
import { AlarmsPanel } from "./AlarmsPanel";
import { BordersPanel } from "./BordersPanel";
import { BusesPanel } from "./BusesPanel";
import { ClusterPanel } from "./ClusterPanel";
import { FindingsPanel, useFindingCount } from "./FindingsPanel";
import { SensorsPanel } from "./SensorsPanel";
import { SwitchingPanel } from "./SwitchingPanel";

const SNAPSHOT_PANELS = { Buses: BusesPanel, Borders: BordersPanel, Sensors: SensorsPanel };
// A pause must not hide a new alarm or failure.
const PRESENT_PANELS: PanelName[] = ["Alarms", "Cluster"];

/** Returns the number of problems in each panel, in tab order, or "?" if it is unknown. */
function countProblems(findingCount?: number): [PanelName, number | "?" | undefined][] {
  const snapshot = displayedSnapshot.value;
  const status = clusterStatus.value.value;
  return [
    ["Buses", 0],
    ["Alarms", alarmList.value.error ? "?" : alarms.value?.filter((alarm) => !alarm.acknowledged).length],
    ["Borders", snapshot?.zones.suspect.filter(Boolean).length],
    ["Sensors", new Set(snapshot?.rejected.map(({ id }) => id)).size],
    ["Findings", findingCount],
    ["Switching", 0],
    ["Cluster", clusterStatus.value.error ? "?" : status && status.problems.length + status.warnings.length],
  ];
}

function PanelContent({ model }: { model: Model }) {
  const name = selectedPanel.value;
  if (name === "Alarms") return <AlarmsPanel model={model} />;
  if (name === "Cluster") return <ClusterPanel />;
  const snapshot = displayedSnapshot.value;
  const emptyMessage = <p class="message">No estimate is displayed.</p>;
  // These need only a topology version, so they work before the first estimate.
  if (name === "Switching" || name === "Findings") {
    const Panel = name === "Switching" ? SwitchingPanel : FindingsPanel;
    return snapshot || pausedId.value === undefined ? <Panel model={model} /> : emptyMessage;
  }
  const Panel = SNAPSHOT_PANELS[name];
  return snapshot ? <Panel model={model} snapshot={snapshot} /> : emptyMessage;
}

export function SidePanel({ model }: { model: Model }) {
  const findingCount = useFindingCount(model);
  return (
    <aside class="side-panel">
      <div role="tablist">
        {countProblems(findingCount).map(([name, problemCount]) => (
          <button
            key={name}
            type="button"
            role="tab"
            aria-selected={name === selectedPanel.value}
            onClick={() => selectPanel(name)}
          >
            {name} {problemCount ? <span class="badge">{problemCount}</span> : null}
          </button>
        ))}
      </div>
      {pausedId.value !== undefined && PRESENT_PANELS.includes(selectedPanel.value) && (
        <p class="present-notice">This tab shows the present, not the paused snapshot.</p>
      )}
      <div role="tabpanel">
        <PanelContent model={model} />
      </div>
    </aside>
  );
}
