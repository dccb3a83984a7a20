// Signs in, loads the network and starts the background requests.

import { batch, computed, effect, signal } from "@preact/signals";
import { describeError, enableFailover, getJson, hasStatus, isRefusal } from "../api/client";
import { removeToken, storeToken } from "../api/token";
import type { ClusterStatus, SessionDescription, TopologyChange } from "../api/types";
import { buildSupplyForest } from "../grid/forest";
import type { Network, Point } from "../grid/network";
import { Topology } from "../grid/topology";
import { computePositions, usesCoordinates } from "../map/layout";
import { alarmList, loadAlarms } from "./alarms";
import { readLocalTime, recordClusterTime, startClock } from "./clock";
import { followOutcomes, maxAgeMs, periodMs, resetOutcomes } from "./live";
import { pollResource, type Resource, waitForDuration } from "./resource";
import { transferSelection } from "./selection";
import {
  isModelOutdated,
  type LogStart,
  loadAllChanges,
  loadLogStart,
  loadNetwork,
  logStart,
  modelVersion,
  NETWORK_WAIT_MS,
  polledVersion,
  topologyChanges,
} from "./topologyLog";

const STATUS_WAIT_MS = 1_000;
const RETRY_DELAY_MS = 1_000;

export interface Model extends Network {
  /** The topology version that activated it. */
  version: number;
  /** The first snapshot that it applies to. */
  firstSnapshotId: number;
  /** The position of each bus on the map. */
  positions: Point[];
  /** All buses, nearest to a source first. */
  supplyOrder: number[];
}

type Session = { phase: "signed-out" | "loading"; error?: string } | { phase: "ready"; model: Model };

export const session = signal<Session>({ phase: "signed-out" });
export const clusterStatus = signal<Resource<ClusterStatus>>({});

/** The name and role of the token. */
export const account = signal<Pick<SessionDescription, "name" | "role">>({ name: "", role: "viewer" });
/** Why the token cannot make changes or acknowledge alarms. */
export const readOnlyReason = computed(() =>
  account.value.role === "viewer" ? "Requires a token with the role operator" : undefined,
);

const loadStatus = () => getJson<ClusterStatus>("status", { waitMs: STATUS_WAIT_MS });

let hasBackgroundRequests = false;

/** Signs out if the gateway refuses the token. */
async function refreshSession(): Promise<SessionDescription> {
  const requestTimeMs = readLocalTime();
  const description = await getJson<SessionDescription>("session").catch((error) => {
    // Later, another refusal is more likely a proxy's than caused by the token.
    if (hasBackgroundRequests ? hasStatus(error, 401) || hasStatus(error, 403) : isRefusal(error)) {
      removeToken();
      session.value = { phase: "signed-out", error: `The gateway refused the token: ${describeError(error)}` };
    }
    throw error;
  });
  recordClusterTime(description.time_ms, requestTimeMs);
  periodMs.value = description.period_ms;
  maxAgeMs.value = description.max_age_ms;
  account.value = description;
  return description;
}

/** Returns the feeder ID of each bus at `version`. */
async function loadFeederIds(network: Network, version: number): Promise<(number | undefined)[]> {
  const { zones } = await getJson<{ zones: { feeder_id: number; bus_ids: number[] }[] }>(`topology/${version}`, {
    waitMs: NETWORK_WAIT_MS,
  });
  const feederIds = new Map(zones.flatMap((zone) => zone.bus_ids.map((id) => [id, zone.feeder_id])));
  return network.buses.map(({ id }) => feederIds.get(id));
}

/** Returns the network and a readable version of its model. If a restore lacked the activation, it has the file's states. */
async function loadActivatedNetwork(version: number): Promise<[Network, number]> {
  try {
    return [await loadNetwork(version), version];
  } catch (error) {
    if (!hasStatus(error, 410)) throw error;
    const latest = await getJson<TopologyChange>("topology/latest", { waitMs: NETWORK_WAIT_MS });
    if (latest.model_version !== version) throw error;
    return [await loadNetwork(latest.topology_version, "models"), latest.topology_version];
  }
}

async function loadModel(): Promise<Model> {
  const { models } = await getJson<{ models: TopologyChange[] }>("models");
  const { model_version: version, effective_snapshot_id: firstSnapshotId } = models[0];
  const [network, readableVersion] = await loadActivatedNetwork(version);
  const feederIds = usesCoordinates(network) ? [] : await loadFeederIds(network, readableVersion);
  const forest = buildSupplyForest(network, new Topology([]), feederIds);
  return {
    ...network,
    version,
    firstSnapshotId,
    positions: computePositions(network, forest),
    supplyOrder: [...forest.keys()],
  };
}

async function loadModelAndLogStart(): Promise<[Model, LogStart]> {
  const model = await loadModel();
  return [model, await loadLogStart(model)];
}

/** Replaces the model and everything that refers to its buses, in one step. */
function showModel([model, start]: [Model, LogStart]): void {
  if (session.value.phase === "signed-out") return;
  batch(() => {
    modelVersion.value = model.version;
    isModelOutdated.value = false;
    logStart.value = start;
    topologyChanges.value = [];
    polledVersion.value = {};
    transferSelection(session.value.phase === "ready" ? session.value.model : undefined, model);
    resetOutcomes();
    session.value = { phase: "ready", model };
  });
}

/** The page is not reloaded, because the gateway that served it may be down. */
async function replaceModel(): Promise<void> {
  while (isModelOutdated.peek() && session.peek().phase === "ready") {
    await loadModelAndLogStart().then(showModel, () => waitForDuration(RETRY_DELAY_MS));
  }
}

function startBackgroundRequests(): void {
  hasBackgroundRequests = true;
  startClock();
  void pollResource(signal({}), refreshSession);
  void followOutcomes();
  void pollResource(polledVersion, loadAllChanges);
  void pollResource(alarmList, loadAlarms);
  void pollResource(clusterStatus, loadStatus, STATUS_WAIT_MS);
  effect(() => {
    if (isModelOutdated.value) void replaceModel();
  });
}

/** Uses the stored token. Retries until the gateway either serves the network or refuses the token. */
export async function startSession(): Promise<void> {
  if (session.peek().phase !== "signed-out") return;
  session.value = { phase: "loading" };
  while (session.value.phase === "loading") {
    try {
      await enableFailover((await refreshSession()).gateways);
      showModel(await loadModelAndLogStart());
      startBackgroundRequests();
    } catch (error) {
      if (session.value.phase !== "loading") return;
      session.value = { phase: "loading", error: `Retrying after an error: ${describeError(error)}` };
      await waitForDuration(RETRY_DELAY_MS);
    }
  }
}

export function signIn(token: string): void {
  storeToken(token);
  if (hasBackgroundRequests) location.reload();
  else void startSession();
}

export function endSession(): void {
  removeToken();
  location.reload();
}
