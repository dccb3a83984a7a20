// What the operator has selected: a snapshot, a bus and a panel.

import { batch, computed, signal } from "@preact/signals";
import { findSameBus, type Network } from "../grid/network";
import { type Extreme, getVoltage, listPhases } from "../grid/phases";
import { type Outcome, type Snapshot, sortBusesByVoltage } from "../grid/snapshot";
import { Topology } from "../grid/topology";
import { isOutcomeOutdated, newestOutcome, newestSnapshot, serviceLossReason } from "./live";
import { loadSelectedOutcome } from "./outcomes";
import { loadWithRetries, type Resource } from "./resource";
import { logStart, topologyChanges } from "./topologyLog";

export type PanelName = "Buses" | "Alarms" | "Borders" | "Sensors" | "Findings" | "Switching" | "Cluster";

export const selectedPanel = signal<PanelName>("Buses");
export const selectedBus = signal<number | undefined>(undefined);
/** The phase that the charts show. It stays until another bus or phase is selected. */
export const selectedPhase = signal<{ bus: number; phase?: number } | undefined>(undefined);
/** Each assignment zooms the map to these buses. */
export const focusedBuses = signal<number[]>([]);

/** The element whose rows the side panel marks and does not omit. The first of them scrolls into view, once. */
export const revealedElement = signal<{ id: number; isScrolled: boolean } | undefined>(undefined);

export function revealElement(id: number): void {
  revealedElement.value = { id, isScrolled: false };
}

/** The snapshot that the operator has paused on; undefined while the console is live. */
export const pausedId = signal<number | undefined>(undefined);
/** The outcome of `pausedId`, or the previously displayed one while it loads. */
export const pausedOutcome = signal<Resource<Outcome>>({});

export const displayedSnapshot = computed(() => {
  const outcome = pausedId.value === undefined ? newestSnapshot.value : pausedOutcome.value.value;
  return outcome?.status === "published" ? outcome : undefined;
});

/** The displayed values are current only in the mode "live". */
export const displayMode = computed(() => {
  if (serviceLossReason.value !== undefined) return "service_lost";
  if (pausedId.value !== undefined) return "paused";
  if (!newestOutcome.value) return "connecting";
  if (isOutcomeOutdated.value) return "delayed";
  return newestOutcome.value.status === "skipped" ? "skipped" : "live";
});

export const busesByVoltage = computed(() =>
  displayedSnapshot.value ? sortBusesByVoltage(displayedSnapshot.value, "lowest") : [],
);
export const busesByDescendingVoltage = computed(() => {
  const snapshot = displayedSnapshot.value;
  return (snapshot?.phases ? sortBusesByVoltage(snapshot, "highest") : busesByVoltage.value).toReversed();
});

const displayedVersion = computed(() => displayedSnapshot.value?.topology_version ?? logStart.value.version);
export const displayedTopology = computed(
  () =>
    new Topology(
      topologyChanges.peek().slice(0, displayedVersion.value - logStart.value.version),
      logStart.value.updates,
    ),
);
/** The version to which an operator's change applies, whichever snapshot is displayed. */
export const newestTopology = computed(() => new Topology(topologyChanges.value, logStart.value.updates));
/** The states in the side panel. Unless the console is paused, they include changes that no estimate reflects yet. */
export const listedTopology = computed(() => (pausedId.value === undefined ? newestTopology : displayedTopology).value);

export async function pauseOnSnapshot(snapshotId: number): Promise<void> {
  if (pausedId.value === undefined) pausedOutcome.value = { value: newestSnapshot.value };
  pausedId.value = snapshotId;
  const isSelected = () => pausedId.value === snapshotId;
  const setOutcome = (outcome: Resource<Outcome>) => {
    if (isSelected()) pausedOutcome.value = outcome;
  };
  await loadWithRetries(() => loadSelectedOutcome(snapshotId), setOutcome, isSelected);
}

export function resumeLiveView(): void {
  pausedId.value = undefined;
}

/** What the last activation of a model did to the selection. */
export const activationNotice = signal<string | undefined>(undefined);

/** Keeps the selected bus if its labels identify one of `network`. No earlier snapshot can stay displayed. */
export function transferSelection(previous: Network | undefined, network: Network): void {
  const previousBus = selectedBus.value === undefined ? undefined : previous?.buses[selectedBus.value];
  const bus = previous && previousBus && findSameBus(previous, previousBus.id, network);
  const effects = [
    ...(previousBus && bus === undefined ? ["The bus that was selected was not found in it."] : []),
    ...(pausedId.value === undefined ? [] : ["The paused snapshot was of the earlier one, so the display is live."]),
  ];
  activationNotice.value =
    effects.length > 0 ? ["Another network model was activated.", ...effects].join(" ") : undefined;
  resumeLiveView();
  revealedElement.value = undefined;
  selectedBus.value = bus;
  selectedPhase.value = undefined;
  focusedBuses.value = bus === undefined || focusedBuses.value.length === 0 ? [] : [bus];
}

export function selectPanel(name: PanelName): void {
  selectedPanel.value = name;
}

/** Returns undefined for a balanced estimate. A bus without a value has phases too. */
const findPhase = (snapshot: Snapshot, bus: number, extreme?: Extreme) =>
  getVoltage(snapshot, bus, extreme).phase ?? listPhases(snapshot, bus).at(0);

/** Returns the worst phase unless one of `bus` is selected. */
export const getSelectedPhase = (snapshot: Snapshot, bus: number) =>
  selectedPhase.value?.bus === bus ? selectedPhase.value.phase : findPhase(snapshot, bus);

/** Selects the first of `buses` and its `extreme` phase, and zooms the map to all of them. */
export function focusBuses(buses: number[], extreme?: Extreme): void {
  const [bus] = buses;
  const snapshot = displayedSnapshot.peek();
  batch(() => {
    selectedBus.value = bus;
    selectedPhase.value = snapshot && bus !== undefined ? { bus, phase: findPhase(snapshot, bus, extreme) } : undefined;
  });
  focusedBuses.value = [...buses];
}
