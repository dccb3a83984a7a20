// The names of the models before the active one. A cleared alarm has the IDs of the model in which it cleared.

import { getJson } from "../api/client";
import type { Alarm, TopologyChange } from "../api/types";
import type { Network } from "../grid/network";
import { useResource } from "./resource";
import type { Model } from "./session";
import { loadNetwork } from "./topologyLog";

export type ModelNames = Pick<Network, "names" | "hasFixedFeeders">;

const UNKNOWN_NAMES: ModelNames = { names: {}, hasFixedFeeders: true };

/** By model version. */
const loadedNames = new Map<number, ModelNames>();

/** Returns the names by each of `snapshotIds`. */
async function loadNames(snapshotIds: number[]): Promise<Map<number, ModelNames>> {
  const result = new Map<number, ModelNames>();
  const models = snapshotIds.length > 0 ? (await getJson<{ models: TopologyChange[] }>("models")).models : [];
  for (const snapshotId of snapshotIds) {
    const version = models.find((model) => model.effective_snapshot_id <= snapshotId)?.model_version;
    if (version === undefined) continue;
    const { names, hasFixedFeeders } = loadedNames.get(version) ?? (await loadNetwork(version, "models"));
    loadedNames.set(version, { names, hasFixedFeeders });
    result.set(snapshotId, { names, hasFixedFeeders });
  }
  return result;
}

/** The function that this returns gives undefined for an alarm of `model`, and no names while they are loading. */
export function useEarlierNames(model: Model, alarms: Alarm[]): (alarm: Alarm) => ModelNames | undefined {
  const findEarlierId = ({ cleared_snapshot_id: id }: Alarm) => (id && id < model.firstSnapshotId ? id : undefined);
  const snapshotIds = [...new Set(alarms.flatMap((alarm) => findEarlierId(alarm) ?? []))];
  const { value } = useResource(() => loadNames(snapshotIds), snapshotIds.join());
  return (alarm) => {
    const snapshotId = findEarlierId(alarm);
    return snapshotId === undefined ? undefined : (value?.get(snapshotId) ?? UNKNOWN_NAMES);
  };
}
