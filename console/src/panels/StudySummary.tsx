// What a proposed change would do, by a power flow from the newest estimate.

import { groups } from "d3-array";
import { useState } from "preact/hooks";
import { postJson } from "../api/client";
import type { LoadTotal, Study, Update } from "../api/types";
import { formatAlarmValue, formatCount, formatLabel, formatQuantity, formatTime } from "../format";
import { getElementName } from "../grid/network";
import { formatPhase } from "../grid/phases";
import { Placeholder } from "../shell/widgets";
import { type Resource, settleResource } from "../state/resource";
import type { Model } from "../state/session";
import { topologyChanges } from "../state/topologyLog";

// The first study of a model parses its file.
const STUDY_WAIT_MS = 2_000;

function describeTotal(verb: string, { p, load_count, bus_count }: LoadTotal): string[] {
  const buses = formatCount(bus_count, "bus", "buses");
  return load_count + bus_count > 0
    ? [`${verb} ${buses} and ${formatCount(load_count, "load")}, ${formatQuantity(p, "W")}.`]
    : [];
}

function describeViolations(model: Model, { violations }: Study): string[] {
  return groups(violations, ({ kind }) => kind).map(([kind, rows]) => {
    const [worst] = rows;
    const otherCount = new Set(rows.map(({ element_id }) => element_id)).size - 1;
    const [singular, plural] = kind === "overload" ? ["more branch", "more branches"] : ["more bus", "more buses"];
    return (
      `${formatLabel(kind)}: ${formatAlarmValue(kind, worst.value)} at ${getElementName(model, worst.element_id)}` +
      `${worst.phase ? `, phase ${formatPhase(worst.phase)}` : ""}` +
      `${worst.base_value ? ` (now ${formatAlarmValue(kind, worst.base_value)})` : ""}` +
      `${otherCount > 0 ? `, and ${formatCount(otherCount, singular, plural)}` : ""}.`
    );
  });
}

function StudyResult({ model, study }: { model: Model; study: Study }) {
  const problems = [...describeTotal("Disconnects", study.lost_load), ...describeViolations(model, study)];
  const notes = [...describeTotal("Restores", study.restored_load), ...study.assumptions];
  if (study.possible_violation_count > 0) {
    notes.push(`Uncertain: the error bars of ${formatCount(study.possible_violation_count, "value")} reach a limit.`);
  }
  if (study.unknown_bus_count > 0) {
    notes.push(`Not checked: ${formatCount(study.unknown_bus_count, "bus", "buses")} without an estimate.`);
  }
  const hasLaterChange = topologyChanges.value.some(
    (change) => change.topology_version > study.topology_version && Object.keys(change.update).length > 0,
  );
  if (hasLaterChange) notes.push("That estimate lacks later switching.");
  return (
    <>
      <p>
        From the estimate of {formatTime(study.snapshot_id)}:
        {problems.length === 0 && " no lost load and no new or worse violation."}
      </p>
      {[...problems, ...notes].map((sentence) => (
        <p key={sentence} class={problems.includes(sentence) ? "error" : "muted"}>
          {sentence}
        </p>
      ))}
    </>
  );
}

export function StudySummary({ model, update }: { model: Model; update: Update }) {
  const [result, setResult] = useState<Resource<Study>>();
  const runStudy = async () => {
    setResult({});
    const study = postJson<Study>("estimates/latest/studies?table=violations", { update }, STUDY_WAIT_MS);
    setResult(await settleResource(study));
  };
  return (
    <section aria-label="Study">
      <button type="button" disabled={result && !result.value && !result.error} onClick={runStudy}>
        What would happen?
      </button>
      {result?.value ? (
        <StudyResult model={model} study={result.value} />
      ) : (
        result && <Placeholder error={result.error} />
      )}
    </section>
  );
}
