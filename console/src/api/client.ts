// Authenticated requests that continue when a gateway fails. Every request of the API is idempotent. The token is sent
// only in the Authorization header.

import { signal } from "@preact/signals";
import { sum } from "d3-array";
import { getToken } from "./token";

const HEDGE_DELAY_MS = 300;
const IDLE_TIMEOUT_MS = 10_000;
const PAGE_GATEWAY_URL = new URL(".", location.href).href;

/** The gateways that the console may use, each with a final slash. The one that answered last is first. */
export const gatewayUrls = signal([PAGE_GATEWAY_URL]);

/** The cluster ID of the gateway that served the page. Set by enableFailover. */
let expectedClusterId: string | undefined;
/** False from a request to the page's gateway that got no reply, until its address has the expected cluster ID again. */
let isPageGatewayVerified = true;

interface RequestOptions extends Pick<RequestInit, "method" | "body"> {
  headers?: Record<string, string>;
  /** The time for which a healthy gateway may hold the request. */
  waitMs?: number;
}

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

/** Whether the request had no effect, and every gateway would refuse it too. */
export function isRefusal(error: unknown): boolean {
  return error instanceof ApiError && error.status < 500 && error.status !== 408 && error.status !== 429;
}

/** Ignores `urls` if the page's address is not among them: behind a proxy or tunnel, they may name unrelated hosts. */
export async function enableFailover(urls: string[]): Promise<void> {
  const normalizedUrls = urls.map((url) => new URL(url).href);
  expectedClusterId ??= await new Attempt(PAGE_GATEWAY_URL).fetchClusterId();
  if (normalizedUrls.includes(PAGE_GATEWAY_URL)) gatewayUrls.value = normalizedUrls;
}

/** One request to one gateway. It fails on a lack of progress, however long it takes in total. */
class Attempt {
  readonly controller = new AbortController();

  constructor(readonly gatewayUrl: string) {}

  get isAtPageGateway(): boolean {
    return this.gatewayUrl === PAGE_GATEWAY_URL;
  }

  /** Sends no token. Never throws ApiError, because the status of an unverified server is not a refusal. */
  async fetchClusterId(): Promise<string> {
    const url = `${this.gatewayUrl}console/identity.json`;
    const request = fetch(url, { cache: "no-store", redirect: "error", signal: this.controller.signal });
    const response = await this.applyTimeout(request, IDLE_TIMEOUT_MS);
    if (!response.ok) throw new Error(`${url} returned HTTP status ${response.status}`);
    return (await this.applyTimeout(response.json(), IDLE_TIMEOUT_MS)).cluster_id;
  }

  /**
   * Through a tunnel, a gateway's loopback address is a port of the browser's host, where any server may listen. One may
   * also take over the port of a gateway that has stopped.
   */
  async verifyClusterId(): Promise<void> {
    if (expectedClusterId === undefined || (this.isAtPageGateway && isPageGatewayVerified)) return;
    if ((await this.fetchClusterId()) !== expectedClusterId) {
      throw new Error(`${this.gatewayUrl} is not a gateway of cluster ${expectedClusterId}`);
    }
    isPageGatewayVerified ||= this.isAtPageGateway;
  }

  /** Resolves when the headers have arrived. Throws ApiError unless the status is 2xx. */
  async fetchResponse(path: string, { waitMs = 0, ...options }: RequestOptions): Promise<Response> {
    const headers = { ...options.headers, Authorization: `Bearer ${getToken()}` };
    const request = fetch(`${this.gatewayUrl}v1/${path}`, { ...options, headers, signal: this.controller.signal });
    const response = await this.applyTimeout(request, waitMs + IDLE_TIMEOUT_MS);
    if (response.ok) return response;
    const problem = await this.applyTimeout(response.json(), IDLE_TIMEOUT_MS).catch(() => undefined);
    throw new ApiError(response.status, problem?.detail ?? `HTTP status ${response.status}`);
  }

  async readBody(response: Response): Promise<Uint8Array<ArrayBuffer>> {
    const reader = response.body?.getReader();
    const chunks: Uint8Array[] = [];
    while (reader) {
      const chunk = await this.applyTimeout(reader.read(), IDLE_TIMEOUT_MS);
      if (chunk.done) break;
      chunks.push(chunk.value);
    }
    const body = new Uint8Array(sum(chunks, (chunk) => chunk.length));
    let offset = 0;
    for (const chunk of chunks) {
      body.set(chunk, offset);
      offset += chunk.length;
    }
    return body;
  }

  private applyTimeout<Result>(operation: Promise<Result>, timeoutMs: number): Promise<Result> {
    const abortAttempt = () => this.controller.abort(new Error(`the gateway sent nothing for ${timeoutMs / 1000} s`));
    const timer = setTimeout(abortAttempt, timeoutMs);
    operation.catch(() => {
      if (this.isAtPageGateway) isPageGatewayVerified = false;
    });
    return operation.finally(() => clearTimeout(timer));
  }
}

/**
 * Returns the body of the first successful response. One more gateway gets the request after each failure and each
 * hedge delay. `path` is relative to /v1/.
 */
export function fetchBody(path: string, options: RequestOptions = {}): Promise<Uint8Array<ArrayBuffer>> {
  if (getToken() === null) return Promise.reject(new Error("the console is signed out"));
  const attempts = gatewayUrls.peek().map((url) => new Attempt(url));
  const unstartedAttempts = [...attempts];
  const errors: unknown[] = [];
  let hedgeTimer: number | undefined;
  let hasSelectedAttempt = false;
  return new Promise((resolve, reject) => {
    const selectAttempt = (selected: Attempt) => {
      // An attempt that is aborted while it reads a 4xx body still reports a refusal.
      if (hasSelectedAttempt) return;
      hasSelectedAttempt = true;
      unstartedAttempts.length = 0;
      const others = attempts.filter((attempt) => attempt !== selected);
      for (const other of others) other.controller.abort();
      if (selected !== attempts[0]) gatewayUrls.value = [selected, ...others].map(({ gatewayUrl }) => gatewayUrl);
    };
    const startNextAttempt = async () => {
      clearTimeout(hedgeTimer);
      const attempt = unstartedAttempts.shift();
      if (!attempt) return;
      hedgeTimer = setTimeout(startNextAttempt, (options.waitMs ?? 0) + HEDGE_DELAY_MS);
      try {
        await attempt.verifyClusterId();
        const response = await attempt.fetchResponse(path, options);
        selectAttempt(attempt);
        resolve(attempt.readBody(response));
      } catch (error) {
        errors.push(error);
        if (isRefusal(error)) {
          selectAttempt(attempt);
          reject(error);
        } else if (errors.length === attempts.length) {
          reject(errors.find((other) => other instanceof ApiError) ?? errors[0]);
        }
        void startNextAttempt();
      }
    };
    void startNextAttempt();
  });
}

export async function getJson<Body>(path: string, options?: RequestOptions): Promise<Body> {
  return JSON.parse(new TextDecoder().decode(await fetchBody(path, options)));
}

export function postJson<Reply>(path: string, body: object, waitMs = 0): Promise<Reply> {
  return getJson(path, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
    waitMs,
  });
}
