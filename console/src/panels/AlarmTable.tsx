import type { Alarm } from "../api/types";
import { formatAlarmValue, formatDay, formatLabel, formatTime, formatTimeNear } from "../format";
import { getFeederName } from "../grid/network";
import { type Column, ConditionLabel, ElementLink, Table } from "../shell/widgets";
import { acknowledgeAlarm, acknowledgements, alarmList } from "../state/alarms";
import { type ModelNames, useEarlierNames } from "../state/earlierModels";
import { type Model, readOnlyReason } from "../state/session";

const formatKind = ({ kind, phase }: Alarm) => formatLabel(kind) + (phase ? `, phase ${"abc"[phase - 1]}` : "");

export const describeAlarm = (model: ModelNames, alarm: Alarm) =>
  `${formatKind(alarm)}, ${getFeederName(model, alarm.feeder_id)}`;

function renderValue(alarm: Alarm, isLog: boolean) {
  const isOpening = alarm.kind === "unreported_opening";
  const showsPeak = isLog || alarm.state === "cleared";
  const value = isOpening ? "Probable" : formatAlarmValue(alarm.kind, showsPeak ? alarm.peak_value : alarm.value);
  const lacksData = alarm.data_missing && !showsPeak;
  const isValueOld = alarm.observed_snapshot_id < (alarmList.value.value?.complete_snapshot_id ?? 0);
  return (
    <>
      {showsPeak && !isOpening && "Peak "}
      {lacksData && isValueOld ? <span class="badge">No data</span> : value}
      <div class="detail">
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

function AcknowledgementCell({ alarm, isLog }: { alarm: Alarm; isLog: boolean }) {
  if (alarm.acknowledged) return <div class="detail">{`Acknowledged\nby ${alarm.acknowledged_by}`}</div>;
  if (isLog) return <div class="detail">{"Not\nacknowledged"}</div>;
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

interface AlarmTableProps {
  model: Model;
  rows: Alarm[];
  emptyText: string;
  /** The rows are not updated, and may be of alarms that can no longer be acknowledged. */
  isLog?: boolean;
}

export function AlarmTable({ model, rows, emptyText, isLog = false }: AlarmTableProps) {
  const findEarlierNames = useEarlierNames(model, rows);
  const renderElement = (alarm: Alarm, id: number) => {
    const earlier = findEarlierNames(alarm);
    const isActive = !earlier || (earlier.names[id] !== undefined && earlier.names[id] === model.names[id]);
    return isActive ? <ElementLink model={model} id={id} /> : (earlier.names[id] ?? `ID ${id} of an earlier model`);
  };
  const renderSubject = (alarm: Alarm) => (
    <div title={describeAlarm(findEarlierNames(alarm) ?? model, alarm)}>
      <div>{formatKind(alarm)}</div>
      <div>{getFeederName(findEarlierNames(alarm) ?? model, alarm.feeder_id)}</div>
      <div class="detail">
        {renderElement(alarm, alarm.element_id)}
        {alarm.element_count > 1 && ` +${alarm.element_count - 1}`}
      </div>
      {alarm.probable_cause && (
        <div class="detail wrapped">
          Only {renderElement(alarm, alarm.probable_cause.element_id)} shows it, and may be faulty
        </div>
      )}
    </div>
  );
  const columns: Column<Alarm>[] = [
    { title: "Alarm", renderCell: renderSubject },
    { title: "Value", isRightAligned: true, renderCell: (alarm) => renderValue(alarm, isLog) },
    { title: "Raised", isRightAligned: true, renderCell: renderTimes },
    { title: "", isRightAligned: true, renderCell: (alarm) => <AcknowledgementCell alarm={alarm} isLog={isLog} /> },
  ];
  return <Table rows={rows} columns={columns} getKey={({ id }) => id} emptyText={emptyText} initialRowCount={100} />;
}
