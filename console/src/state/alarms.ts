import { computed, signal } from "@preact/signals";
import { describeError, getJson, isRefusal, postJson } from "../api/client";
import type { Alarm, AlarmList } from "../api/types";
import type { Resource } from "./resource";

/** Has neither member while its request is in progress. */
interface Acknowledgement {
  author?: string | null;
  error?: string;
}

export const alarmList = signal<Resource<AlarmList>>({});
/** This console's acknowledgements, by alarm ID. */
export const acknowledgements = signal(new Map<number, Acknowledgement>());

/** The listed alarms, with the acknowledgements that were confirmed after the list was read. */
export const alarms = computed(() =>
  alarmList.value.value?.alarms.map((alarm): Alarm => {
    const author = acknowledgements.value.get(alarm.id)?.author;
    return author === undefined ? alarm : { ...alarm, acknowledged: true, acknowledged_by: author };
  }),
);

export const loadAlarms = () => getJson<AlarmList>("alarms");

export async function acknowledgeAlarm(alarmId: number): Promise<void> {
  const setAcknowledgement = (acknowledgement: Acknowledgement) => {
    acknowledgements.value = new Map(acknowledgements.value).set(alarmId, acknowledgement);
  };
  setAcknowledgement({});
  try {
    setAcknowledgement({ author: (await postJson<Alarm>(`alarms/${alarmId}/acknowledgement`, {})).acknowledged_by });
  } catch (error) {
    const summary = isRefusal(error) ? "was refused" : "is not confirmed yet, and repeating it is safe";
    setAcknowledgement({ error: `The acknowledgement ${summary}: ${describeError(error)}` });
  }
}
