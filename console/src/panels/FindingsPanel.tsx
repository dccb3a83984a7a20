import { getJson } from "../api/client";
import type { Finding } from "../api/types";
import {
  formatCount,
  formatDay,
  formatFixed,
  formatLabel,
  formatQuantity,
  formatTapOffset,
  formatTime,
} from "../format";
import { describeComponent, type Element, getBusName, getFeederName, isSensor } from "../grid/network";
import { formatPhase } from "../grid/phases";
import { type Column, ElementLink, Placeholder, Section, Table } from "../shell/widgets";
import { useResource } from "../state/resource";
import { listedTopology, pausedId } from "../state/selection";
import type { Model } from "../state/session";

const FINDING_LIMIT = 500;

const SENSOR_UNITS: Record<string, string | undefined> = {
  "voltage sensor": "V",
  "power sensor": "W",
  "current sensor": "A",
};

const loadList = (version: number, limit: number) =>
  getJson<{ finding_count: number; findings: Finding[] }>(`topology/${version}/findings?limit=${limit}`);

async function loadFindings(version: number, isLive: boolean) {
  const [list, status] = await Promise.all([
    loadList(version, FINDING_LIMIT),
    isLive ? getJson<{ frozen: boolean; round_snapshot_id: number | null }>("calibration") : undefined,
  ]);
  return { ...list, frozen: status?.frozen, hasRound: Boolean(status?.round_snapshot_id) };
}

function getUnit(kind: string, element?: Element): string {
  if (kind === "wrong_impedance") return "Ω";
  return SENSOR_UNITS[element ? describeComponent(element) : ""] ?? "";
}

function describeError({ kind, reported, estimated }: Finding, element?: Element): string {
  if (kind === "wrong_tap" && estimated !== null) return formatTapOffset(estimated);
  if (kind === "wrong_shunt_status") return reported ? "Reported on, but off" : "Reported off, but on";
  const [first, second] = [reported, estimated].map((value) => formatQuantity(value, getUnit(kind, element)));
  if (kind === "noisy_sensor") return `Noise of ${second}, declared as ${first}`;
  if (kind === "frozen_sensor") return `Repeats ${first}${estimated === null ? "" : `, ${second} estimated`}`;
  return kind === "wrong_impedance"
    ? `${first} in the model, ${second} estimated`
    : `${first} read, ${second} estimated`;
}

function describeLocation(model: Model, { id, feeder_id }: Finding): string {
  const busNames = (model.elements.get(id)?.buses ?? []).map((bus) => getBusName(model, bus));
  return `${busNames.join(" – ")} · ${getFeederName(model, feeder_id)}`;
}

function selectVersion(model: Model) {
  const isLive = pausedId.value === undefined;
  const calibrationVersion = listedTopology.value.changes.at(-1)?.calibration_version;
  const version = Math.max(calibrationVersion ?? 0, model.version);
  return { isLive, calibrationVersion, version, key: isLive ? "live" : String(version) };
}

export function useFindingCount(model: Model): number | undefined {
  const { key, version } = selectVersion(model);
  return useResource(() => loadList(version, 1), key, version).value?.finding_count;
}

export function FindingsPanel({ model }: { model: Model }) {
  const { changes } = listedTopology.value;
  const { isLive, calibrationVersion, version, key } = selectVersion(model);
  const { value, error } = useResource(() => loadFindings(version, isLive), key, version);
  if (!value) return <Placeholder error={error} />;
  // A round's samples may all precede a change, so a later calibration can repeat the finding too.
  const isChanged = ({ id, since }: Finding) =>
    changes.some(
      (change) =>
        change.effective_snapshot_id > since &&
        Object.values(change.update).some((rows) => rows.some((row) => row.id === id)),
    );
  // No topology change corrects a sensor.
  const describeChange = (finding: Finding) => {
    const element = model.elements.get(finding.id);
    if (element && isSensor(element)) return listedTopology.value.isInService(element) ? "" : "Excluded";
    return isChanged(finding) ? "Changed since it was found, so it may be corrected" : "";
  };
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
          <div class="detail">
            {describeError(finding, model.elements.get(finding.id))}
            {finding.normalized_residual !== null && `, ${formatFixed(finding.normalized_residual, 0)} σ`}
          </div>
          <div class="detail">{describeLocation(model, finding)}</div>
          {describeChange(finding) && <div class="error">{describeChange(finding)}</div>}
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
