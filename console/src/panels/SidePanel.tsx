import { alarmList } from "../state/alarms";
import { displayedSnapshot, type PanelName, selectedPanel, selectPanel } from "../state/selection";
import { clusterStatus, type Model } from "../state/session";
import { AlarmsPanel } from "./AlarmsPanel";
import { BordersPanel } from "./BordersPanel";
import { BusesPanel } from "./BusesPanel";
import { ClusterPanel } from "./ClusterPanel";
import { SensorsPanel } from "./SensorsPanel";
import { SwitchingPanel } from "./SwitchingPanel";

const SNAPSHOT_PANELS = { Buses: BusesPanel, Borders: BordersPanel, Sensors: SensorsPanel };

/** Returns the number of problems in each panel, in tab order, or "?" if it is unknown. */
function countProblems(): [PanelName, number | "?" | undefined][] {
  const snapshot = displayedSnapshot.value;
  return [
    ["Buses", 0],
    [
      "Alarms",
      alarmList.value.error ? "?" : alarmList.value.value?.alarms.filter((alarm) => !alarm.acknowledged).length,
    ],
    ["Borders", snapshot?.zones.suspect.filter(Boolean).length],
    ["Sensors", snapshot?.rejected.length],
    ["Switching", 0],
    ["Cluster", clusterStatus.value.error ? "?" : clusterStatus.value.value?.problems.length],
  ];
}

function PanelContent({ model }: { model: Model }) {
  const name = selectedPanel.value;
  if (name === "Alarms") return <AlarmsPanel model={model} />;
  if (name === "Cluster") return <ClusterPanel />;
  if (name === "Switching") return <SwitchingPanel model={model} />;
  const Panel = SNAPSHOT_PANELS[name];
  const snapshot = displayedSnapshot.value;
  return snapshot ? <Panel model={model} snapshot={snapshot} /> : <p class="message">No estimate is displayed.</p>;
}

export function SidePanel({ model }: { model: Model }) {
  return (
    <aside class="side-panel">
      <div role="tablist">
        {countProblems().map(([name, problemCount]) => (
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
      <div role="tabpanel">
        <PanelContent model={model} />
      </div>
    </aside>
  );
}
