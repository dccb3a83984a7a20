import { gatewayUrls } from "../api/client";
import type { NodeStatus, TelemetrySource } from "../api/types";
import { formatCount, formatInteger, formatLabel, formatQuantity } from "../format";
import { type Column, Placeholder, Properties, Section, Table } from "../shell/widgets";
import { clusterStatus } from "../state/session";

function describeUsage({ feeder_ids, store }: NodeStatus): string {
  if (store) return `${formatQuantity(store.available_bytes, "B")} free`;
  return feeder_ids ? formatCount(feeder_ids.length, "feeder") : "";
}

const NODE_COLUMNS: Column<NodeStatus>[] = [
  { title: "Node", renderCell: (node) => node.name },
  {
    title: "Machine",
    renderCell: ({ machine, site }) => <span class="muted">{site ? `${machine} in ${site}` : machine}</span>,
  },
  { title: "Usage", isRightAligned: true, renderCell: describeUsage },
  {
    title: "State",
    isRightAligned: true,
    renderCell: (node) => (node.reachable ? "Up" : <strong class="badge">Unreachable</strong>),
  },
];

const SOURCE_COLUMNS: Column<TelemetrySource>[] = [
  { title: "Source", renderCell: (source) => source.name },
  {
    title: "Missing points",
    isRightAligned: true,
    renderCell: (source) => (
      <>
        {formatInteger(source.missing_point_count)} of {formatInteger(source.point_count)}
        {source.unknown_switch_count > 0 && (
          <div class="error">
            {formatCount(source.unknown_switch_count, "switch or tap", "switches or taps")} unknown
          </div>
        )}
      </>
    ),
  },
  {
    title: "State",
    isRightAligned: true,
    renderCell: ({ state }) =>
      state === "receiving" ? "Receiving" : <strong class="badge">{formatLabel(state)}</strong>,
  },
];

export function ClusterPanel() {
  const { value: status, error } = clusterStatus.value;
  if (!status) return <Placeholder error={error} />;
  const { redundancy } = status;
  const [gatewayHost, ...failoverHosts] = gatewayUrls.value.map((url) => new URL(url).host);
  const nodes = status.nodes.toSorted((a, b) => Number(a.reachable) - Number(b.reachable));
  const health = status.healthy ? "Healthy" : formatCount(status.problems.length, "problem");
  return (
    <>
      <Section title="Cluster health" note={error ? "Unknown" : health}>
        {error && <p class="message error">This status is outdated: {error}</p>}
        {[...status.problems, ...status.warnings].map((problem) => (
          <p key={problem} class="message error">
            {problem}
          </p>
        ))}
        <Properties
          values={{
            "Consensus quorum": redundancy.etcd_quorum ? "Yes" : "No",
            "Fewest workers of a feeder": String(redundancy.workers_per_feeder ?? "Unknown"),
            "Synchronized stores": String(redundancy.synchronized_store_count),
            "This console's gateway": gatewayHost,
            "Failover gateways": failoverHosts.join(", ") || "None at this address",
          }}
        />
      </Section>
      <Section title="Redundancy" note={error ? "Unknown" : redundancy.risks.length > 0 ? "At risk" : undefined}>
        {redundancy.summary.map((sentence) => (
          <p key={sentence} class={redundancy.risks.length > 0 ? "message error" : "message"}>
            {sentence.charAt(0).toUpperCase() + sentence.slice(1)}.
          </p>
        ))}
      </Section>
      {status.telemetry && (
        <Section title="Telemetry sources">
          <Table
            rows={status.telemetry.toSorted(
              (a, b) => Number(a.state === "receiving") - Number(b.state === "receiving"),
            )}
            columns={SOURCE_COLUMNS}
            getKey={({ name }) => name}
          />
        </Section>
      )}
      <Section title="Nodes">
        <Table rows={nodes} columns={NODE_COLUMNS} getKey={({ name }) => name} initialRowCount={30} />
      </Section>
    </>
  );
}
