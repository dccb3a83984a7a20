// Asynchronous results for views.

import type { Signal } from "@preact/signals";
import { useEffect, useRef, useState } from "preact/hooks";
import { describeError, isRefusal } from "../api/client";

const RETRY_DELAY_MS = 1_000;
const POLL_INTERVAL_MS = 2_000;

/** Has neither member while it is loading. A polled resource with both has an outdated value. */
export interface Resource<Value> {
  value?: Value;
  error?: string;
}

/** An error that a repetition of the load would cause again. */
export class PermanentError extends Error {}

export function waitForDuration(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

export function settleResource<Value>(result: Promise<Value>): Promise<Resource<Value>> {
  return result.then(
    (value) => ({ value }),
    (error) => ({ error: describeError(error) }),
  );
}

/**
 * Passes each result of `load` to `setResult`, and repeats it after a transient error while `isNeeded` holds. Returns
 * whether the last result is final.
 */
export async function loadWithRetries<Value>(
  load: () => Promise<Value>,
  setResult: (result: Resource<Value>) => void,
  isNeeded: () => boolean,
): Promise<boolean> {
  while (isNeeded()) {
    try {
      setResult({ value: await load() });
      return true;
    } catch (error) {
      setResult({ error: describeError(error) });
      if (error instanceof PermanentError || isRefusal(error)) return true;
    }
    await waitForDuration(RETRY_DELAY_MS);
  }
  return false;
}

/**
 * Keeps the last value, with an error, while a poll has failed or is overdue by the poll interval. `waitMs` is the time
 * for which a healthy gateway may hold the request.
 */
export async function pollResource<Value>(
  target: Signal<Resource<Value>>,
  load: () => Promise<Value>,
  waitMs = 0,
): Promise<never> {
  const setError = (error: string) => {
    target.value = { value: target.peek().value, error };
  };
  while (true) {
    const timer = setTimeout(setError, waitMs + POLL_INTERVAL_MS, "no gateway has answered yet");
    const result = await settleResource(load());
    clearTimeout(timer);
    if (result.error === undefined) target.value = result;
    else setError(result.error);
    await waitForDuration(POLL_INTERVAL_MS);
  }
}

export interface KeyedResource<Value> extends Resource<Value> {
  /** The revision that the result is of. */
  revision?: number;
}

/**
 * Calls `load` when `key` or `revision` changes and after a transient error, with at most one call in progress. A result
 * stays visible while a later revision loads, but never under another key.
 */
export function useResource<Value>(load: () => Promise<Value>, key: string, revision = 0): KeyedResource<Value> {
  const [loaded, setLoaded] = useState<KeyedResource<Value> & { key: string }>();
  const [finishedRequest, setFinishedRequest] = useState<{ id?: string }>({});
  const requestId = `${key}@${revision}`;
  const neededId = useRef<string>();
  const isLoading = useRef(false);
  neededId.current = requestId;
  useEffect(
    () => () => {
      neededId.current = undefined;
    },
    [],
  );
  useEffect(() => {
    if (isLoading.current || finishedRequest.id === requestId) return;
    isLoading.current = true;
    const setResult = (result: Resource<Value>) => setLoaded({ ...result, key, revision });
    void loadWithRetries(load, setResult, () => neededId.current === requestId).then((isFinished) => {
      isLoading.current = false;
      setFinishedRequest(isFinished ? { id: requestId } : {});
    });
  });
  return loaded?.key === key ? loaded : {};
}
