import { getJson } from "../api/client";
import type { Finding } from "../api/types";
import { formatCount, formatDay, formatFixed, formatLabel, formatTapOffset, formatTime } from "../format";
import { formatPhase } from "../grid/phases";
import { type Column, ElementLink, Placeholder, Section, Table } from "../shell/widgets";
import { useResource } from "../state/resource";
import { listedTopology, pausedId } from "../state/selection";
import type { Model } from "../state/session";

const FINDING_LIMIT = 500;

async function loadFindings(version: number, isLive: boolean) {
  const [list, status] = await Promise.all([
    getJson<{ finding_count: number; findings: Finding[] }>(`topology/${version}/findings?limit=${FINDING_LIMIT}`),
    isLive ? getJson<{ frozen: boolean; round_snapshot_id: number | null }>("calibration") : undefined,
  ]);
  return { ...list, frozen: status?.frozen, hasRound: Boolean(status?.round_snapshot_id) };
}

function describeEvidence({ kind, reported, estimated, normalized_residual }: Finding): string {
  const formatValue = (value: number | null) => value?.toLocaleString("en-US", { maximumSignificantDigits: 4 }) ?? "–";
  const error =
    kind === "wrong_tap" && estimated !== null
      ? formatTapOffset(estimated)
      : `${formatValue(reported)} reported, ${formatValue(estimated)} estimated`;
  return `${error}, ${formatFixed(normalized_residual, 0)} σ`;
}

export function FindingsPanel({ model }: { model: Model }) {
  const isLive = pausedId.value === undefined;
  const { changes } = listedTopology.value;
  const calibrationVersion = changes.at(-1)?.calibration_version;
  const version = Math.max(calibrationVersion ?? 0, model.version);
  const { value, error } = useResource(() => loadFindings(version, isLive), isLive ? "live" : String(version), version);
  if (!value) return <Placeholder error={error} />;
  // A round's samples may all precede a change, so a later calibration can repeat the finding too.
  const isChanged = ({ id, since }: Finding) =>
    changes.some(
      (change) =>
        change.effective_snapshot_id > since &&
        Object.values(change.update).some((rows) => rows.some((row) => row.id === id)),
    );
  const columns: Column<Finding>[] = [
    {
      title: "Element",
      renderCell: (finding) => (
        <>
          <ElementLink model={model} id={finding.id} />
          <div>
            {formatLabel(finding.kind)}
            {finding.phase ? `, phase ${formatPhase(finding.phase)}` : ""}
          </div>
          <div class="detail">{describeEvidence(finding)}</div>
          {isChanged(finding) && <div class="error">Changed since it was found, so it may be corrected</div>}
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
        emptyText={
          calibrationVersion || value.hasRound
            ? "The calibration has found no bad sensor or model error."
            : "No calibration yet."
        }
        initialRowCount={20}
      />
    </Section>
  );
}
