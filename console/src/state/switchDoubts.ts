// The switches and taps whose logged state the telemetry does not confirm.

import { computed } from "@preact/signals";
import type { SwitchDoubt } from "../api/types";
import { clusterStatus } from "./session";

/** A report that is on its way to the log is omitted, because the next status no longer has it. */
export const switchDoubts = computed<SwitchDoubt[]>(() =>
  (clusterStatus.value.value?.telemetry ?? [])
    .flatMap((source) => [...(source.unknown_switches ?? []), ...(source.overridden_switches ?? [])])
    .filter(({ cause }) => cause !== "not_yet_logged"),
);

/** Whether the device contradicts the logged state, and no operator has decided between them. */
export const isContradicted = ({ cause, reported_value }: SwitchDoubt) =>
  reported_value !== null && cause !== "overridden";
