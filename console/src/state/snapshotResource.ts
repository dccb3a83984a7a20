// Details of the displayed snapshot that a view loads by itself.

import { formatTime } from "../format";
import { type Resource, useResource } from "./resource";
import { pausedId } from "./selection";

interface SnapshotResource<Value> extends Resource<Value> {
  /** Names the snapshot that `value` is of, if that is not the displayed one. */
  ageNote?: string;
}

/** In the live view, a result stays visible while that of a later snapshot loads. Otherwise it is of `snapshotId`. */
export function useSnapshotResource<Value>(
  load: () => Promise<Value>,
  key: string,
  snapshotId: number,
): SnapshotResource<Value> {
  const viewKey = pausedId.value === undefined ? "live" : snapshotId;
  const { value, error, revision = snapshotId } = useResource(load, `${key}/${viewKey}`, snapshotId);
  return { value, error, ageNote: value && revision !== snapshotId ? `As of ${formatTime(revision)}` : undefined };
}
