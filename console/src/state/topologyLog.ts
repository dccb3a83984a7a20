// Follows the topology log of the loaded model.

import { signal } from "@preact/signals";
import { getJson } from "../api/client";
import type { LoggedChange, TopologyChange } from "../api/types";
import { normalizeChange } from "../grid/topology";
import type { Resource } from "./resource";

/** The topology version that activated the loaded model. Every view indexes that model's buses. */
export const modelVersion = signal(1);
/** Whether the log has a later activation than `modelVersion`. */
export const isModelOutdated = signal(false);
/** The topology log after `modelVersion`, without gaps. */
export const topologyChanges = signal<TopologyChange[]>([]);
/** The newest version at the last poll of the log. */
export const polledVersion = signal<Resource<number>>({});

const getLoadedVersion = () => modelVersion.peek() + topologyChanges.peek().length;

/** Returns the newest version. Throws if the page has an activation. */
async function loadNextPage(): Promise<number> {
  const { changes, latest_topology_version } = await getJson<{
    changes: LoggedChange[];
    latest_topology_version: number;
  }>(`topology/changes?after=${getLoadedVersion()}`);
  // A concurrent call may have appended some of them.
  const newChanges = changes.filter((change) => change.topology_version > getLoadedVersion());
  if (newChanges.some((change) => change.model_version !== modelVersion.peek())) {
    isModelOutdated.value = true;
    throw new Error("another network model was activated, and is loading");
  }
  if (newChanges.length > 0) topologyChanges.value = [...topologyChanges.peek(), ...newChanges.map(normalizeChange)];
  return latest_topology_version;
}

export async function loadChangesUpTo(version: number): Promise<void> {
  while (getLoadedVersion() < version) await loadNextPage();
}

/** Returns the newest version. */
export async function loadAllChanges(): Promise<number> {
  const version = await loadNextPage();
  await loadChangesUpTo(version);
  return version;
}
