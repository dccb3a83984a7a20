import { useState } from "preact/hooks";
import type { Alarm } from "../api/types";
import { formatCount, formatFixed, formatLabel, formatTime } from "../format";
import { getFeederName } from "../grid/network";
import { type Column, ConditionLabel, ElementLink, Placeholder, Section, Table } from "../shell/widgets";
import { acknowledgeAlarm, alarmList } from "../state/alarms";
import { settleResource } from "../state/resource";
import type { Model } from "../state/session";

function formatValue({ kind }: Alarm, value: number): string {
  return kind === "overload" ? `${formatFixed(100 * value, 0)}%` : `${formatFixed(value, 3)} pu`;
}

function renderValue(alarm: Alarm) {
  return (
    <>
      {alarm.data_missing ? <span class="badge">No data</span> : formatValue(alarm, alarm.value)}
      <div class="detail">limit {formatValue(alarm, alarm.limit)}</div>
      {alarm.suspect && <ConditionLabel condition="suspect" />}
    </>
  );
}

function renderTimes({ raised_snapshot_id, cleared_snapshot_id }: Alarm) {
  return (
    <>
      {formatTime(raised_snapshot_id)}
      <div class="detail">{cleared_snapshot_id && `to ${formatTime(cleared_snapshot_id)}`}</div>
    </>
  );
}

export function AlarmsPanel({ model }: { model: Model }) {
  const [acknowledgementError, setAcknowledgementError] = useState<string>();
  const { value: list, error } = alarmList.value;
  if (!list) return <Placeholder error={error} />;

  const renderSubject = (alarm: Alarm) => (
    <>
      {formatLabel(alarm.kind)}, {getFeederName(model, alarm.feeder_id)}
      <div class="detail">
        <ElementLink model={model} id={alarm.element_id} />
        {alarm.element_count > 1 && ` and ${alarm.element_count - 1} more`}
      </div>
    </>
  );
  const submitAcknowledgement = async (alarm: Alarm) =>
    setAcknowledgementError((await settleResource(acknowledgeAlarm(alarm.id))).error);
  const renderAcknowledgement = (alarm: Alarm) =>
    alarm.acknowledged ? (
      <div class="detail">{`Acknowledged\nby ${alarm.acknowledged_by}`}</div>
    ) : (
      <button type="button" onClick={() => submitAcknowledgement(alarm)}>
        Acknowledge
      </button>
    );
  const columns: Column<Alarm>[] = [
    { title: "Alarm", renderCell: renderSubject },
    { title: "Value", isRightAligned: true, renderCell: renderValue },
    { title: "Raised", isRightAligned: true, renderCell: renderTimes },
    { title: "", isRightAligned: true, renderCell: renderAcknowledgement },
  ];
  // Acknowledged alarms keep their rows, so that a double click cannot acknowledge a second one.
  const renderTable = (state: Alarm["state"]) => (
    <Table
      rows={list.alarms.filter((alarm) => alarm.state === state)}
      columns={columns}
      getKey={({ id }) => id}
      initialRowCount={100}
    />
  );
  const evaluatedId = list.evaluated_snapshot_id;
  return (
    <>
      {acknowledgementError && <p class="message error">The acknowledgement failed: {acknowledgementError}</p>}
      {list.untracked_element_count > 0 && (
        <p class="message error">Beyond the tracking limit: {formatCount(list.untracked_element_count, "element")}</p>
      )}
      <Section
        title="Active alarms"
        note={evaluatedId ? `Evaluated up to ${formatTime(evaluatedId)}` : "Not evaluated yet"}
      >
        {renderTable("active")}
      </Section>
      <Section title="Cleared alarms">{renderTable("cleared")}</Section>
    </>
  );
}
