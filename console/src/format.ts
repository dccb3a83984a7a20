// Text for values. A value that is not known is a dash.

const UNKNOWN_VALUE = "–";

export function formatFixed(value: number | null | undefined, digitCount: number): string {
  return typeof value === "number" && Number.isFinite(value) ? value.toFixed(digitCount) : UNKNOWN_VALUE;
}

export const formatPerUnit = (value: number | null | undefined) => formatFixed(value, 4);
export const formatInteger = (value: number) => value.toLocaleString("en-US");

export function formatCount(count: number, singular: string, plural = `${singular}s`): string {
  return `${formatInteger(count)} ${count === 1 ? singular : plural}`;
}

/** Returns four significant digits with an SI prefix, such as "20.41 kV". */
export function formatQuantity(value: number | null, unit: string): string {
  if (value === null || !Number.isFinite(value)) return UNKNOWN_VALUE;
  const prefixes = ["", "k", "M", "G", "T"];
  const exponent = Math.min(Math.max(Math.floor(Math.log10(Math.abs(value)) / 3), 0), prefixes.length - 1);
  return `${Number((value / 1000 ** exponent).toPrecision(4))} ${prefixes[exponent]}${unit}`;
}

const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", {
  day: "numeric",
  month: "short",
  year: "numeric",
  timeZoneName: "short",
});
const DAY_FORMAT = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium" });

/** Returns the time of day in the browser's time zone, with milliseconds unless they are 0. */
export function formatTime(timeMs: number): string {
  return TIME_FORMAT.format(timeMs) + (timeMs % 1000 ? `.${String(timeMs % 1000).padStart(3, "0")}` : "");
}

const SHORT_DATE_FORMAT = new Intl.DateTimeFormat("en-GB", {
  day: "numeric",
  month: "short",
  hour: "2-digit",
  minute: "2-digit",
});

export const formatShortDate = (timeMs: number) => SHORT_DATE_FORMAT.format(timeMs);
export const formatDate = (timeMs: number) => DATE_FORMAT.format(timeMs);
export const formatDay = (timeMs: number) => DAY_FORMAT.format(timeMs);

export const formatDateAndTime = (timeMs: number) => `${formatTime(timeMs)}, ${formatDay(timeMs)}`;

/** Returns the value of a datetime-local input, in whole seconds. */
export function formatInputTime(timeMs: number): string {
  return new Date(timeMs - new Date(timeMs).getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
}

/** Returns the time of day, and also the date unless it is that of `referenceMs`. */
export function formatTimeNear(timeMs: number, referenceMs: number): string {
  return formatTime(timeMs) + (formatDay(timeMs) === formatDay(referenceMs) ? "" : `\n${formatDay(timeMs)}`);
}

export function formatAlarmValue(kind: string, value: number): string {
  if (kind === "unbalance") return `${formatFixed(100 * value, 1)}%`;
  return kind === "overload" ? `${formatFixed(100 * value, 0)}%` : `${formatFixed(value, 3)} pu`;
}

export function formatTapOffset(stepCount: number): string {
  return `${formatFixed(Math.abs(stepCount), 1)} steps ${stepCount > 0 ? "above" : "below"} the reported tap`;
}

/** Converts an enumerator of the API to capitalized words. */
export function formatLabel(label: string): string {
  const words = label.replace("deenergized", "de-energized").replaceAll("_", " ");
  return words.charAt(0).toUpperCase() + words.slice(1);
}
