// A uPlot chart of a voltage with its error band. A missing value is a gap.

import { extent } from "d3-array";
import { useLayoutEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import { formatPerUnit, formatShortDate, formatTime } from "../format";
import { CANVAS_FONT, getColor, HIGH_VOLTAGE_PU, LOW_VOLTAGE_PU } from "../theme";

const BAND_SIGMA_COUNT = 3;

interface Props {
  /** "Time" and "Date" select a time axis, in Unix milliseconds. */
  xLabel: string;
  x: number[];
  voltages: number[];
  sigmas: number[];
  /** The edges of the band, in place of `sigmas`, and the label of the series. */
  bounds?: [number, number][];
  legend?: string;
  /** The x of each value to be marked as suspect. */
  suspectX?: number[];
  /** Lines behind the series, as [x, voltage] at both ends. */
  backgroundLines?: [number, number][][];
}

function buildData({ x, voltages, sigmas, bounds }: Props): uPlot.AlignedData {
  const buildSeries = (sigmaCount: number) =>
    x
      .map((_, index) =>
        bounds && sigmaCount
          ? bounds[index][Number(sigmaCount > 0)]
          : voltages[index] + (sigmaCount && sigmaCount * sigmas[index]),
      )
      .map((value) => (Number.isFinite(value) ? value : null));
  return [x, buildSeries(0), buildSeries(-BAND_SIGMA_COUNT), buildSeries(BAND_SIGMA_COUNT)];
}

function strokeLines(chart: uPlot, lines: [number, number][][], color: string, dash: number[] = []): void {
  const { ctx: context, bbox } = chart;
  context.save();
  context.beginPath();
  context.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  context.clip();
  context.beginPath();
  for (const line of lines) {
    const [from, to] = line.map(([x, y]) => [chart.valToPos(x, "x", true), chart.valToPos(y, "y", true)] as const);
    context.moveTo(...from);
    context.lineTo(...to);
  }
  context.strokeStyle = color;
  context.lineWidth = devicePixelRatio;
  context.setLineDash(dash);
  context.stroke();
  context.restore();
}

function drawBackground(chart: uPlot, { backgroundLines = [], suspectX = [] }: Props): void {
  const { min = 0, max = 0 } = chart.scales.x;
  for (const [voltage, color] of [
    [LOW_VOLTAGE_PU, "low"],
    [HIGH_VOLTAGE_PU, "high"],
  ] as const) {
    strokeLines(chart, [[min, max].map((x) => [x, voltage])], getColor(color), [4, 5]);
  }
  strokeLines(chart, backgroundLines, getColor("deenergized"));
  const { min: bottom = 0, max: top = 0 } = chart.scales.y;
  strokeLines(
    chart,
    suspectX.map((x) => [
      [x, bottom],
      [x, top],
    ]),
    getColor("suspect"),
    [2, 3],
  );
}

function formatXValue(xLabel: string, x: number): string {
  return xLabel === "Date" ? formatShortDate(x) : xLabel === "Time" ? formatTime(x) : String(x);
}

/** The text alternative of the chart. */
function describeSeries({ xLabel, x, voltages }: Props): string {
  const values = voltages.filter(Number.isFinite);
  const [first, last, lowest, highest] = [values[0], values.at(-1), ...extent(values)].map(formatPerUnit);
  const hasFinalGap = voltages.length > 0 && !Number.isFinite(voltages.at(-1));
  const gap = hasFinalGap ? `, then a gap until ${formatXValue(xLabel, x[voltages.length - 1])}` : "";
  return `From ${first} to ${last} pu${gap}; lowest ${lowest}, highest ${highest}`;
}

function buildOptions(getProps: () => Props): uPlot.Options {
  const { xLabel, legend } = getProps();
  const isTime = xLabel === "Time" || xLabel === "Date";
  const accent = getColor("accent");
  const axis = {
    stroke: getColor("muted"),
    font: CANVAS_FONT,
    grid: { stroke: getColor("raised"), width: 1 },
    ticks: { show: false },
  };
  const formatValue = (_: uPlot, voltage: number | null, _series: number, index: number | null) => {
    if (voltage === null || index === null) return "–";
    const { bounds, sigmas } = getProps();
    return bounds
      ? `${formatPerUnit(voltage)}, ${bounds[index].map(formatPerUnit).join(" to ")}`
      : `${formatPerUnit(voltage)} ± ${formatPerUnit(BAND_SIGMA_COUNT * sigmas[index])}`;
  };
  const formatX = (x: number) => formatXValue(xLabel, x);
  const bandEdge = { width: 0, points: { show: false }, class: "band-edge" };
  const computeRange = (_: uPlot, min: number | null, max: number | null) => {
    const background = getProps().backgroundLines?.flat() ?? [];
    const [low = LOW_VOLTAGE_PU, high = HIGH_VOLTAGE_PU] = extent(
      [min, max, ...background.map(([, y]) => y)],
      (y) => y,
    );
    const padding = Math.max((high - low) / 10, 0.001);
    return [low - padding, high + padding] as uPlot.Range.MinMax;
  };
  return {
    width: 0,
    height: 0,
    ms: 1,
    padding: [8, 28, 0, 0],
    cursor: { y: false, drag: { x: false }, points: { show: false } },
    legend: { markers: { show: false } },
    scales: { x: { time: isTime }, y: { range: computeRange } },
    axes: [
      {
        ...axis,
        size: 24,
        space: xLabel === "Date" ? 120 : 80,
        values: (_, ticks) => ticks.map((x) => (Number.isInteger(x) ? formatX(x) : "")),
      },
      {
        ...axis,
        size: 52,
        values: (_, ticks, _axis, _space, step) => ticks.map((y) => y.toFixed(step < 0.005 ? 4 : 3)),
      },
    ],
    series: [
      { label: xLabel, value: (_, x) => (x === null ? "–" : formatX(x)) },
      {
        label: legend ?? `pu ± ${BAND_SIGMA_COUNT}σ`,
        stroke: accent,
        width: 1.5,
        points: { size: 4, fill: accent },
        value: formatValue,
      },
      bandEdge,
      bandEdge,
    ],
    bands: [{ series: [3, 2], fill: `${accent}38` }],
    hooks: { drawAxes: [(chart) => drawBackground(chart, getProps())] },
  };
}

export function BandChart(props: Props) {
  const container = useRef<HTMLDivElement>(null);
  const chart = useRef<uPlot>();
  const currentProps = useRef(props);
  currentProps.current = props;

  useLayoutEffect(() => {
    const element = container.current as HTMLElement;
    const plot = new uPlot(
      buildOptions(() => currentProps.current),
      buildData(currentProps.current),
      element,
    );
    const observer = new ResizeObserver(([{ contentRect }]) => plot.setSize(contentRect));
    observer.observe(element);
    chart.current = plot;
    return () => {
      observer.disconnect();
      plot.destroy();
    };
  }, []);
  useLayoutEffect(() => chart.current?.setData(buildData(props)), [props]);

  const valueCount = props.voltages.filter(Number.isFinite).length;
  const label = `Chart of ${valueCount} voltages`;
  return <div ref={container} class="chart" role="img" aria-label={label} aria-description={describeSeries(props)} />;
}
