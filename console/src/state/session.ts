// Signs in, loads the network and starts the background requests.

import { computed, signal } from "@preact/signals";
import { describeError, enableFailover, getJson, hasStatus } from "../api/client";
import { removeToken } from "../api/token";
import type { ClusterStatus, NetworkDataset, SessionDescription, TopologyChange } from "../api/types";
import { buildSupplyForest } from "../grid/forest";
import { buildNetwork, type Network, type Point } from "../grid/network";
import { Topology } from "../grid/topology";
import { computePositions } from "../map/layout";
import { alarmList, loadAlarms } from "./alarms";
import { recordClusterTime, startClock } from "./clock";
import { followOutcomes, maxAgeMs, periodMs } from "./live";
import { modelVersion } from "./outcomes";
import { pollResource, type Resource, waitForDuration } from "./resource";

const NETWORK_WAIT_MS = 60_000;
const STATUS_WAIT_MS = 1_000;
const RETRY_DELAY_MS = 1_000;
const POLL_INTERVAL_MS = 2_000;

export interface Model extends Network {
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

async function refreshSession(): Promise<SessionDescription> {
  const requestTimeMs = Date.now();
  const description = await getJson<SessionDescription>("session");
  recordClusterTime(description.time_ms, requestTimeMs);
  periodMs.value = description.period_ms;
  maxAgeMs.value = description.max_age_ms;
  account.value = description;
  return description;
}

async function loadModel(): Promise<Model> {
  modelVersion.value = (await getJson<{ models: TopologyChange[] }>("models")).models[0].model_version;
  const network = buildNetwork(
    await getJson<NetworkDataset>(`topology/${modelVersion.value}/network`, { waitMs: NETWORK_WAIT_MS }),
  );
  const forest = buildSupplyForest(network, new Topology([]));
  return { ...network, positions: computePositions(network, forest), supplyOrder: [...forest.keys()] };
}

/** Uses the stored token. Retries until the gateway either serves the network or refuses the token. */
export async function startSession(): Promise<void> {
  if (session.value.phase !== "signed-out") return;
  session.value = { phase: "loading" };
  while (session.value.phase === "loading") {
    try {
      await enableFailover((await refreshSession()).gateways);
      session.value = { phase: "ready", model: await loadModel() };
    } catch (error) {
      if (hasStatus(error, 401) || hasStatus(error, 403)) {
        removeToken();
        session.value = { phase: "signed-out", error: `The gateway refused the token: ${describeError(error)}` };
        return;
      }
      session.value = { phase: "loading", error: `Retrying after an error: ${describeError(error)}` };
      await waitForDuration(RETRY_DELAY_MS);
    }
  }
  startClock();
  void pollResource(signal({}), refreshSession, POLL_INTERVAL_MS);
  void followOutcomes();
  void pollResource(alarmList, loadAlarms, POLL_INTERVAL_MS);
  void pollResource(clusterStatus, loadStatus, POLL_INTERVAL_MS);
}

export function endSession(): void {
  removeToken();
  location.reload();
}
