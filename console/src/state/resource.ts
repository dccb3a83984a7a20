// Asynchronous results for views.

import type { Signal } from "@preact/signals";
import { useEffect, useRef, useState } from "preact/hooks";
import { describeError } from "../api/client";

/** Has neither member while it is loading. A failed reload discards the value. */
export interface Resource<Value> {
  value?: Value;
  error?: string;
}

export function waitForDuration(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

export function settleResource<Value>(result: Promise<Value>): Promise<Resource<Value>> {
  return result.then(
    (value) => ({ value }),
    (error) => ({ error: describeError(error) }),
  );
}

export async function pollResource<Value>(
  target: Signal<Resource<Value>>,
  load: () => Promise<Value>,
  intervalMs: number,
): Promise<never> {
  while (true) {
    target.value = await settleResource(load());
    await waitForDuration(intervalMs);
  }
}

/**
 * Calls `load` when `key` or `revision` changes, with at most one call in progress. A result stays visible while a
 * later revision loads, but never under another key.
 */
export function useResource<Value>(load: () => Promise<Value>, key: string, revision = 0): Resource<Value> {
  const [loaded, setLoaded] = useState<{ key: string; revision: number; resource: Resource<Value> }>();
  const isLoading = useRef(false);
  useEffect(() => {
    if (isLoading.current || (loaded?.key === key && loaded.revision === revision)) return;
    isLoading.current = true;
    void settleResource(load()).then((resource) => {
      isLoading.current = false;
      setLoaded({ key, revision, resource });
    });
  });
  return loaded?.key === key ? loaded.resource : {};
}
