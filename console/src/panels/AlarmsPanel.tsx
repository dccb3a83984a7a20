import { useRef } from "preact/hooks";
import type { Alarm, AlarmList } from "../api/types";
import {
  formatAlarmValue,
  formatCount,
  formatDay,
  formatFixed,
  formatLabel,
  formatTime,
  formatTimeNear,
} from "../format";
import { getFeederName } from "../grid/network";
import { type Column, ConditionLabel, ElementLink, Placeholder, Section, Table } from "../shell/widgets";
import { acknowledgeAlarm, acknowledgements, alarmList, alarms } from "../state/alarms";
import { newestSnapshot, periodMs } from "../state/live";
import { type Model, readOnlyReason } from "../state/session";
import { useFrozenRows } from "./frozenRows";

// More than a takeover by another gateway takes in the largest network that the console loads (docs/alarms.md).
const MAX_EVALUATION_LAG_PERIODS = 10;

const formatKind = ({ kind, phase }: Alarm) => formatLabel(kind) + (phase ? `, phase ${"abc"[phase - 1]}` : "");

const describeAlarm = (model: Model, alarm: Alarm) => `${formatKind(alarm)}, ${getFeederName(model, alarm.feeder_id)}`;

function renderValue(alarm: Alarm) {
  const isOpening = alarm.kind === "unreported_opening";
  const isCleared = alarm.state === "cleared";
  const value = isOpening ? "Probable" : formatAlarmValue(alarm.kind, isCleared ? alarm.peak_value : alarm.value);
  const lacksData = alarm.data_missing && !isCleared;
  const isValueOld = alarm.observed_snapshot_id < (alarmList.value.value?.complete_snapshot_id ?? 0);
  const cause = alarm.probable_cause && `Only sensor ${alarm.probable_cause.element_id} shows it, and may be faulty`;
  return (
    <>
      {isCleared && !isOpening && "Peak "}
      {lacksData && isValueOld ? <span class="badge">No data</span> : value}
      <div class="detail" title={cause ?? undefined}>
        {isOpening ? "no supply" : `limit ${formatAlarmValue(alarm.kind, alarm.limit)}`}
        {alarm.unconfirmed && "\nUnconfirmed"}
        {lacksData && !isValueOld && "\nSome data missing"}
      </div>
      {alarm.suspect && <ConditionLabel condition="suspect" />}
    </>
  );
}

function renderTimes({ raised_snapshot_id, cleared_snapshot_id }: Alarm) {
  return (
    <>
      {formatTime(raised_snapshot_id)}
      <div class="detail">{formatDay(raised_snapshot_id)}</div>
      <div class="detail">{cleared_snapshot_id && `to ${formatTimeNear(cleared_snapshot_id, raised_snapshot_id)}`}</div>
    </>
  );
}

function AcknowledgementCell({ alarm }: { alarm: Alarm }) {
  if (alarm.acknowledged) return <div class="detail">{`Acknowledged\nby ${alarm.acknowledged_by}`}</div>;
  const acknowledgement = acknowledgements.value.get(alarm.id);
  const isPending = acknowledgement !== undefined && !acknowledgement.error;
  return (
    <button
      type="button"
      disabled={isPending || readOnlyReason.value !== undefined}
      title={readOnlyReason.value}
      onClick={() => acknowledgeAlarm(alarm.id)}
    >
      {isPending ? "Saving…" : "Acknowledge"}
    </button>
  );
}

function AlarmTable({ model, rows, emptyText }: { model: Model; rows: Alarm[]; emptyText: string }) {
  const renderSubject = (alarm: Alarm) => (
    <div title={describeAlarm(model, alarm)}>
      <div>{formatKind(alarm)}</div>
      <div>{getFeederName(model, alarm.feeder_id)}</div>
      <div class="detail">
        <ElementLink model={model} id={alarm.element_id} />
        {alarm.element_count > 1 && ` +${alarm.element_count - 1}`}
      </div>
    </div>
  );
  const columns: Column<Alarm>[] = [
    { title: "Alarm", renderCell: renderSubject },
    { title: "Value", isRightAligned: true, renderCell: renderValue },
    { title: "Raised", isRightAligned: true, renderCell: renderTimes },
    { title: "", isRightAligned: true, renderCell: (alarm) => <AcknowledgementCell alarm={alarm} /> },
  ];
  return <Table rows={rows} columns={columns} getKey={({ id }) => id} emptyText={emptyText} initialRowCount={100} />;
}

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
  const formatSnapshot = (snapshotId: number) => `${formatTime(snapshotId)}, ${formatDay(snapshotId)}`;
  const omissions = [];
  if (range) {
    const [first, last] = [range.first_snapshot_id, range.last_snapshot_id].map(formatSnapshot);
    omissions.push(`Not checked for alarms: the estimates from ${first} to ${last}`);
  }
  if (dropped_alarm_count)
    omissions.push(`Unacknowledged and no longer listed: ${formatCount(dropped_alarm_count, "cleared alarm")}`);
  return omissions;
}

/** No row moves while the pointer is in the panel, so that a click cannot reach an alarm that was not read. */
export function AlarmsPanel({ model }: { model: Model }) {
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
          list &&
          (evaluatedId ? `Evaluated up to ${formatTime(evaluatedId)}, ${formatDay(evaluatedId)}` : "Not evaluated yet")
        )}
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
