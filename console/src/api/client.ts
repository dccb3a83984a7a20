// Authenticated requests to the gateway that served the page. The token is sent only in the Authorization header.

import { createParser } from "eventsource-parser";

const TOKEN_KEY = "gridse-token";
const REQUEST_TIMEOUT_MS = 10_000;
// The gateway writes to an idle event stream every 3 s.
const STREAM_IDLE_TIMEOUT_MS = 8_000;

export class ApiError extends Error {
  constructor(
    readonly status: number,
    detail: string,
  ) {
    super(detail);
  }
}

export function hasStatus(error: unknown, status: number): boolean {
  return error instanceof ApiError && error.status === status;
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

export function hasToken(): boolean {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

export function storeToken(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export function removeToken(): void {
  sessionStorage.removeItem(TOKEN_KEY);
}

/** Moves the token of a `#token=` fragment from the address bar into session storage. Returns whether there was one. */
export function importFragmentToken(): boolean {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  if (token === undefined) return false;
  storeToken(token);
  history.replaceState(null, "", location.pathname);
  return true;
}

/** `path` is relative to /v1/. Throws ApiError unless the status is 2xx. */
export async function sendRequest(path: string, options: RequestInit = {}): Promise<Response> {
  const response = await fetch(`v1/${path}`, {
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    ...options,
    headers: { ...options.headers, Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
  });
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({ detail: `HTTP status ${response.status}` }));
  throw new ApiError(response.status, problem.detail);
}

export async function getJson<Body>(path: string, options?: RequestInit): Promise<Body> {
  return (await sendRequest(path, options)).json();
}

export async function postJson<Reply>(path: string, body: object): Promise<Reply> {
  const headers = { "Content-Type": "application/json" };
  return (await sendRequest(path, { method: "POST", headers, body: JSON.stringify(body) })).json();
}

/** Passes the ID of the newest decided snapshot, and of each later one, to `onDecision`. Throws when the stream ends. */
export async function followDecisions(onDecision: (snapshotId: number) => void): Promise<never> {
  const controller = new AbortController();
  const applyIdleTimeout = <Result>(operation: Promise<Result>) => {
    const reason = new Error(`the gateway sent nothing for ${STREAM_IDLE_TIMEOUT_MS / 1000} s`);
    const timer = setTimeout(() => controller.abort(reason), STREAM_IDLE_TIMEOUT_MS);
    return operation.finally(() => clearTimeout(timer));
  };
  const response = await applyIdleTimeout(sendRequest("events", { signal: controller.signal }));
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  const parser = createParser({ onEvent: (event) => onDecision(Number(event.id)) });
  while (reader) {
    const chunk = await applyIdleTimeout(reader.read());
    if (chunk.done) break;
    parser.feed(chunk.value);
  }
  throw new Error("the gateway closed the event stream");
}
