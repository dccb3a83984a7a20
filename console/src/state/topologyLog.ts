// Follows the topology log of the loaded model. It starts at a recent version, and reads earlier ones on demand.

import { batch, signal } from "@preact/signals";
import { getJson, hasStatus } from "../api/client";
import type { Attributes, LoggedChange, NetworkDataset, TopologyChange } from "../api/types";
import { buildNetwork, type Network } from "../grid/network";
import { listUpdates, normalizeChange } from "../grid/topology";
import type { Resource } from "./resource";

export const NETWORK_WAIT_MS = 60_000;
/** The number of changes that are loaded up to a required version. */
const PRECEDING_CHANGE_COUNT = 256;

type ActivatedNetwork = Network & { version: number };

/** The version that precedes the loaded changes. */
export interface LogStart {
  version: number;
  /** They lead from the states of `model` to those of `version`. */
  updates: Attributes[];
  model?: ActivatedNetwork;
  /** A restore lacked some of the changes that closely precede `version`. */
  followsLostChanges?: boolean;
}

/** The topology version that activated the loaded model. Every view indexes that model's buses. */
export const modelVersion = signal(1);
/** Whether the log has a later activation than `modelVersion`, or has lost a loaded change. */
export const isModelOutdated = signal(false);
export const logStart = signal<LogStart>({ version: 1, updates: [] });
/** The topology log after `logStart`, without gaps. */
export const topologyChanges = signal<TopologyChange[]>([]);
/** The newest version at the last poll of the log. */
export const polledVersion = signal<Resource<number>>({});

const getLoadedVersion = () => logStart.peek().version + topologyChanges.peek().length;

const loadPage = (afterVersion: number) =>
  getJson<{ changes: LoggedChange[]; latest_topology_version: number }>(`topology/changes?after=${afterVersion}`);

function checkModelVersion(changes: Pick<TopologyChange, "model_version">[]): void {
  if (changes.some((change) => change.model_version !== modelVersion.peek())) {
    isModelOutdated.value = true;
    throw new Error("another network model was activated, and is loading");
  }
}

export async function loadNetwork(version: number, resource: "topology" | "models" = "topology"): Promise<Network> {
  return buildNetwork(await getJson<NetworkDataset>(`${resource}/${version}/network`, { waitMs: NETWORK_WAIT_MS }));
}

async function loadStartAfterLostChanges(model: ActivatedNetwork, version: number): Promise<LogStart> {
  return { version, model, updates: listUpdates(model, await loadNetwork(version)), followsLostChanges: true };
}

const loadLatestVersion = async () => (await loadPage(Number.MAX_SAFE_INTEGER)).latest_topology_version;

/** Returns a start before `requiredVersion`, which is the newest by default, or else the activation. */
export async function loadLogStart(model: ActivatedNetwork, requiredVersion?: number): Promise<LogStart> {
  const lastVersion = requiredVersion ?? (await loadLatestVersion());
  const version = Math.max(model.version, lastVersion - PRECEDING_CHANGE_COUNT);
  try {
    return { version, model, updates: version > model.version ? listUpdates(model, await loadNetwork(version)) : [] };
  } catch (error) {
    if (!hasStatus(error, 410)) throw error;
    return loadStartAfterLostChanges(model, lastVersion);
  }
}

/** Prepends changes until that of `version` is loaded, or all since the activation are. */
export async function loadChangesFrom(version: number): Promise<void> {
  const previous = logStart.peek();
  if (!previous.model || previous.version < version || previous.version === previous.model.version) return;
  if (previous.followsLostChanges && previous.version === version) return;
  const start = await loadLogStart(previous.model, version);
  const changes: TopologyChange[] = [];
  while (start.version + changes.length < previous.version) {
    const page = await loadPage(start.version + changes.length);
    changes.push(...page.changes.filter((change) => change.topology_version <= previous.version).map(normalizeChange));
  }
  // A concurrent call or another model may have replaced the start.
  if (logStart.peek() !== previous) return version < modelVersion.peek() ? undefined : loadChangesFrom(version);
  checkModelVersion(changes);
  batch(() => {
    logStart.value = start;
    topologyChanges.value = [...changes, ...topologyChanges.peek()];
  });
}

/** Continues at the newest version if a restore lacked the next one. */
async function loadFollowingPage(): ReturnType<typeof loadPage> {
  const previous = logStart.peek();
  try {
    return await loadPage(getLoadedVersion());
  } catch (error) {
    if (!hasStatus(error, 410) || !previous.model) throw error;
    const start = await loadStartAfterLostChanges(previous.model, await loadLatestVersion());
    checkModelVersion((await loadPage(start.version - 1)).changes);
    if (logStart.peek() === previous) {
      batch(() => {
        logStart.value = start;
        topologyChanges.value = [];
      });
    }
    return loadPage(getLoadedVersion());
  }
}

/** A recovery that drops changes follows an outage, and new changes may have their versions by now. */
let hasRequestFailed = false;

async function loadContinuingPage(): ReturnType<typeof loadPage> {
  const loadedVersion = getLoadedVersion();
  const lastChange = hasRequestFailed ? topologyChanges.peek().at(-1) : undefined;
  try {
    const loggedChange = lastChange && (await loadPage(loadedVersion - 1)).changes.at(0);
    const page = await loadFollowingPage();
    if (page.latest_topology_version < loadedVersion || loggedChange?.request_id !== lastChange?.request_id) {
      isModelOutdated.value = true;
      throw new Error(`a recovery has dropped topology version ${loadedVersion}, so the network is loading again`);
    }
    hasRequestFailed = false;
    return page;
  } catch (error) {
    hasRequestFailed = true;
    throw error;
  }
}

/** Returns the newest version. Throws if the page has an activation, or if the log has lost a loaded change. */
async function loadNextPage(): Promise<number> {
  const { changes, latest_topology_version } = await loadContinuingPage();
  // A concurrent call may have appended some of them.
  const newChanges = changes.filter((change) => change.topology_version > getLoadedVersion());
  checkModelVersion(newChanges);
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
