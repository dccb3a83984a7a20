// Searches the cluster's log of all alarms by time.

import { useState } from "preact/hooks";
import { getJson } from "../api/client";
import type { Alarm } from "../api/types";
import { formatCount, formatDateAndTime, formatInputTime } from "../format";
import { Placeholder, Section } from "../shell/widgets";
import { newestOutcome } from "../state/live";
import { useResource } from "../state/resource";
import type { Model } from "../state/session";
import { AlarmTable } from "./AlarmTable";

const PAGE_SIZE = 200;
const DEFAULT_RANGE_MS = 7 * 86_400_000;
const LOG_WAIT_MS = 2_000;

interface LogQuery {
  fromMs: number;
  /** Undefined for the present. */
  toMs?: number;
  /** Each search reads the log again. */
  searchCount: number;
}

function loadPage({ fromMs, toMs }: LogQuery, beforeMs?: number) {
  const range = `from=${fromMs}${toMs === undefined ? "" : `&to=${toMs}`}${beforeMs ? `&before=${beforeMs}` : ""}`;
  return getJson<{ alarms: Alarm[]; next_before_ms: number | null }>(`alarms/log?${range}&limit=${PAGE_SIZE}`, {
    waitMs: LOG_WAIT_MS,
  });
}

function LogResults({ model, query }: { model: Model; query: LogQuery }) {
  // The `before` of each page after the first, up to the displayed one.
  const [pageEnds, setPageEnds] = useState<number[]>([]);
  const beforeMs = pageEnds.at(-1);
  const { value, error } = useResource(() => loadPage(query, beforeMs), String(pageEnds.length));
  if (!value) return <Placeholder error={error} />;
  const nextMs = value.next_before_ms;
  return (
    <>
      <p class="message">
        {formatCount(value.alarms.length, "alarm")}
        {beforeMs && `, raised before ${formatDateAndTime(beforeMs)}`}{" "}
        {beforeMs && (
          <button type="button" onClick={() => setPageEnds(pageEnds.slice(0, -1))}>
            Newer alarms
          </button>
        )}{" "}
        {nextMs !== null && (
          <button type="button" onClick={() => setPageEnds([...pageEnds, nextMs])}>
            Older alarms
          </button>
        )}
      </p>
      <AlarmTable model={model} rows={value.alarms} emptyText="No alarm was active in this range." isLog />
    </>
  );
}

export function AlarmLog({ model }: { model: Model }) {
  const [defaultFromMs] = useState((newestOutcome.peek()?.snapshot_id ?? Date.now()) - DEFAULT_RANGE_MS);
  const [query, setQuery] = useState<LogQuery>({ fromMs: defaultFromMs, searchCount: 0 });
  const searchLog = (event: SubmitEvent) => {
    event.preventDefault();
    const form = new FormData(event.currentTarget as HTMLFormElement);
    const [fromMs, toMs] = ["from", "to"].map((name) => new Date(String(form.get(name))).getTime());
    // A time includes the snapshots up to its next second.
    const endMs = Number.isNaN(toMs) ? undefined : toMs + 999;
    setQuery({ fromMs: Math.max(fromMs || 0, 0), toMs: endMs, searchCount: query.searchCount + 1 });
  };
  return (
    <Section title="Alarm log">
      <form class="log-range" onSubmit={searchLog}>
        <label>
          From <input type="datetime-local" step={1} name="from" defaultValue={formatInputTime(defaultFromMs)} />
        </label>
        <label>
          To <input type="datetime-local" step={1} name="to" />
        </label>
        <button type="submit">Search the log</button>
      </form>
      {query.toMs !== undefined && query.toMs < query.fromMs ? (
        <p class="message error">The range ends before it starts.</p>
      ) : (
        <LogResults key={query.searchCount} model={model} query={query} />
      )}
    </Section>
  );
}
