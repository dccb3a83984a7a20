import { useRef, useState } from "preact/hooks";
import type { Alarm, AlarmList } from "../api/types";
import { formatCount, formatDateAndTime, formatFixed } from "../format";
import { Placeholder, Section } from "../shell/widgets";
import { acknowledgements, alarmList, alarms } from "../state/alarms";
import { newestSnapshot, periodMs } from "../state/live";
import type { Model } from "../state/session";
import { AlarmLog } from "./AlarmLog";
import { AlarmTable, describeAlarm } from "./AlarmTable";
import { useFrozenRows } from "./frozenRows";

// More than a takeover by another gateway takes in the largest network that the console loads (docs/alarms.md).
const MAX_EVALUATION_LAG_PERIODS = 10;

function listProblems(model: Model): string[] {
  const { complete_snapshot_id, untracked_element_count } = alarmList.value.value ?? {};
  const problems = (alarms.value ?? []).flatMap((alarm) => {
    const error = acknowledgements.value.get(alarm.id)?.error;
    return error && !alarm.acknowledged ? `${describeAlarm(model, alarm)}. ${error}` : [];
  });
  const { value, error } = alarmList.value;
  if (value && error) problems.unshift(`This list is outdated: ${error}`);
  if (untracked_element_count)
    problems.push(`Beyond the tracking limit: ${formatCount(untracked_element_count, "element")}`);
  const lagMs = complete_snapshot_id ? (newestSnapshot.value?.snapshot_id ?? 0) - complete_snapshot_id : 0;
  if (lagMs > MAX_EVALUATION_LAG_PERIODS * periodMs.value) {
    problems.push(`The alarms are ${formatFixed(lagMs / 1000, 0)} s older than the newest estimate.`);
  }
  return problems;
}

/** What the history of the alarms lacks. It stays true, so it is not among the problems. */
function listOmissions({ unevaluated_snapshots: range, dropped_alarm_count }: AlarmList): string[] {
  const omissions = [];
  if (range) {
    const [first, last] = [range.first_snapshot_id, range.last_snapshot_id].map(formatDateAndTime);
    omissions.push(`Not checked for alarms: the estimates from ${first} to ${last}`);
  }
  if (dropped_alarm_count)
    omissions.push(`Unacknowledged and no longer listed: ${formatCount(dropped_alarm_count, "cleared alarm")}`);
  return omissions;
}

/** No row moves while the pointer is in the panel, so that a click cannot reach an alarm that was not read. */
function CurrentAlarms({ model, openLog }: { model: Model; openLog: () => void }) {
  const lastSeenAlarms = useRef(new Map<number, Alarm>()).current;
  const { value: list, error } = alarmList.value;
  const listedAlarms = alarms.value ?? [];
  const { layout, pointerHandlers, refreshLayout } = useFrozenRows(listedAlarms);
  if (layout === listedAlarms) lastSeenAlarms.clear();
  for (const alarm of listedAlarms) lastSeenAlarms.set(alarm.id, alarm);

  const renderTable = (state: Alarm["state"]) => {
    const rows = layout.filter((alarm) => alarm.state === state).map((alarm) => lastSeenAlarms.get(alarm.id) ?? alarm);
    const count = listedAlarms.filter((alarm) => alarm.state === state).length;
    const emptyText = count > 0 ? `${formatCount(count, "alarm")} not shown yet` : error ? "Unknown" : "None";
    return <AlarmTable model={model} rows={rows} emptyText={emptyText} />;
  };
  const displayedStates = new Map(layout.map(({ id, state }) => [id, state]));
  const newCount = listedAlarms.filter(({ id }) => !displayedStates.has(id)).length;
  const clearedCount = listedAlarms.filter(({ id, state }) => displayedStates.get(id) !== state).length - newCount;
  const evaluatedId = list?.complete_snapshot_id;
  return (
    <div class="alarms" {...pointerHandlers}>
      <div class="alarm-status" role="status">
        {newCount + clearedCount > 0 ? (
          <button type="button" class="badge" onClick={refreshLayout}>
            Show {newCount > 0 ? formatCount(newCount, "new alarm") : formatCount(clearedCount, "cleared alarm")}
          </button>
        ) : (
          list && (evaluatedId ? `Evaluated up to ${formatDateAndTime(evaluatedId)}` : "Not evaluated yet")
        )}
        <button type="button" class="link" onClick={openLog}>
          Open the log
        </button>
      </div>
      {list ? (
        <>
          <Section title="Active alarms">{renderTable("active")}</Section>
          <Section title="Cleared alarms">
            {renderTable("cleared")}
            {listOmissions(list).map((omission) => (
              <p key={omission} class="message">
                {omission}
              </p>
            ))}
          </Section>
        </>
      ) : (
        <Placeholder error={error} />
      )}
      <div class="alarm-problems" role="log">
        {listProblems(model).map((problem) => (
          <p key={problem} class="message error">
            {problem}
          </p>
        ))}
      </div>
    </div>
  );
}

export function AlarmsPanel({ model }: { model: Model }) {
  const [isLogOpen, setLogOpen] = useState(false);
  if (!isLogOpen) return <CurrentAlarms model={model} openLog={() => setLogOpen(true)} />;
  return (
    <div class="alarms">
      <div class="alarm-status">
        The log is not updated
        <button type="button" class="link" onClick={() => setLogOpen(false)}>
          Show the current alarms
        </button>
      </div>
      <AlarmLog model={model} />
    </div>
  );
}
