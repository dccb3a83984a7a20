import { getJson } from "../api/client";
import type { Finding } from "../api/types";
import { formatCount, formatDay, formatFixed, formatLabel, formatTime } from "../format";
import { type Column, ElementLink, Placeholder, Section, Table } from "../shell/widgets";
import { topologyChanges } from "../state/outcomes";
import { useResource } from "../state/resource";
import type { Model } from "../state/session";

const FINDING_LIMIT = 500;

async function loadFindings() {
  const status = await getJson<{ topology_version: number; frozen: boolean }>("calibration");
  const path = `topology/${status.topology_version}/findings?limit=${FINDING_LIMIT}`;
  return { ...status, ...(await getJson<{ finding_count: number; findings: Finding[] }>(path)) };
}

function describeEvidence({ reported, estimated, normalized_residual }: Finding): string {
  const formatValue = (value: number | null) => value?.toLocaleString("en-US", { maximumSignificantDigits: 4 }) ?? "–";
  return `${formatValue(reported)} reported, ${formatValue(estimated)} estimated, ${formatFixed(normalized_residual, 0)} σ`;
}

export function FindingsPanel({ model }: { model: Model }) {
  const { value, error } = useResource(loadFindings, "", topologyChanges.value.at(-1)?.calibration_version);
  if (!value) return <Placeholder error={error} />;
  const columns: Column<Finding>[] = [
    {
      title: "Element",
      renderCell: (finding) => (
        <>
          <ElementLink model={model} id={finding.id} />
          <div>{formatLabel(finding.kind)}</div>
          <div class="detail">{describeEvidence(finding)}</div>
        </>
      ),
    },
    {
      title: "Since",
      isRightAligned: true,
      renderCell: ({ since }) => (
        <>
          {formatTime(since)}
          <div class="detail">{formatDay(since)}</div>
        </>
      ),
    },
    { title: "Effect", isRightAligned: true, renderCell: ({ effect_pu }) => `${formatFixed(100 * effect_pu, 2)}%` },
  ];
  return (
    <Section title="Findings" note={formatCount(value.finding_count, "finding")}>
      {value.frozen && <p class="message error">The calibration is frozen, so this list is not updated.</p>}
      <Table
        rows={value.findings}
        columns={columns}
        getKey={({ id, kind }) => `${id} ${kind}`}
        emptyText="The calibration has found no bad sensor or model error."
        initialRowCount={20}
      />
    </Section>
  );
}
