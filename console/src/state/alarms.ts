import { signal } from "@preact/signals";
import { getJson, sendRequest } from "../api/client";
import type { AlarmList } from "../api/types";
import { type Resource, settleResource } from "./resource";

export const alarmList = signal<Resource<AlarmList>>({});

export const loadAlarms = () => getJson<AlarmList>("alarms");

export async function acknowledgeAlarm(alarmId: number): Promise<void> {
  await sendRequest(`alarms/${alarmId}/acknowledgement`, { method: "POST" });
  alarmList.value = await settleResource(loadAlarms());
}
