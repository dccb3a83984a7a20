// Colors and symbols that canvases share with the style sheets. Normal voltages are gray, and deviations are blue or
// orange, which the common color vision deficiencies keep apart. Every condition also has a symbol and a pattern.

import { bisectRight } from "d3-array";
import type { Qualifier } from "./grid/snapshot";

const rootStyle = getComputedStyle(document.documentElement);

/** Returns the custom property `--name` of styles/base.css. */
export const getColor = (name: string) => rootStyle.getPropertyValue(`--${name}`);

export const CANVAS_FONT = "11px Inter, sans-serif";

export const CONDITION_SYMBOLS: Record<Qualifier, string> = {
  inferred: "~",
  stale: "S",
  unobservable: "?",
  suspect: "!",
  deenergized: "D",
};

/** The display's reference band. Alarms have their own limits. */
export const LOW_VOLTAGE_PU = 0.95;
export const HIGH_VOLTAGE_PU = 1.05;

export const isOutsideBand = (voltagePu: number) => voltagePu < LOW_VOLTAGE_PU || voltagePu > HIGH_VOLTAGE_PU;

/** The boundaries between consecutive VOLTAGE_COLORS. */
export const VOLTAGE_THRESHOLDS = [0.93, LOW_VOLTAGE_PU, 0.97, 0.99, 1.01, 1.03, HIGH_VOLTAGE_PU, 1.07];
export const VOLTAGE_COLORS = [
  "#b5e2ff",
  "#55b4ff",
  "#4a8bcb",
  "#587a9c",
  "#6d7783",
  "#8c8576",
  "#b8915a",
  "#ffa537",
  "#ffd9a0",
];

export const getVoltageColor = (voltagePu: number) => VOLTAGE_COLORS[bisectRight(VOLTAGE_THRESHOLDS, voltagePu)];
