// Marks the areas without trustworthy voltages by outline, hatch pattern and symbol, so that no color is needed.

import { group, least } from "d3-array";
import { polygonHull } from "d3-polygon";
import type { Point } from "../grid/network";
import { CONDITIONS, type Condition, getFeederId, type Snapshot } from "../grid/snapshot";
import { CANVAS_FONT, CONDITION_SYMBOLS, getColor } from "../theme";
import type { Projection } from "./projection";

const TILE_SIZE = 8;
const SYMBOL_SIZE = 14;
const PADDING_OFFSETS = Array.from(
  { length: 12 },
  (_, index): Point => [7 * Math.cos((index * Math.PI) / 6), 7 * Math.sin((index * Math.PI) / 6)],
);
// SVG paths within one tile.
const HATCH_PATHS: Record<Condition, string> = {
  stale: "M0 8L8 0",
  unobservable: "M0 8L8 0M0 0L8 8",
  suspect: "M4.5 0V8",
  deenergized: "",
};

function createHatchPattern(context: CanvasRenderingContext2D, condition: Condition): CanvasPattern {
  const tile = new OffscreenCanvas(TILE_SIZE, TILE_SIZE).getContext("2d") as OffscreenCanvasRenderingContext2D;
  tile.strokeStyle = getColor(condition);
  tile.globalAlpha = 0.5;
  tile.stroke(new Path2D(HATCH_PATHS[condition]));
  return context.createPattern(tile.canvas, "repeat") as CanvasPattern;
}

function computeOutline(points: Point[]): Point[] {
  const corners = polygonHull(points) ?? points;
  return polygonHull(corners.flatMap(([x, y]) => PADDING_OFFSETS.map(([dx, dy]): Point => [x + dx, y + dy]))) ?? [];
}

function drawSymbol(context: CanvasRenderingContext2D, condition: Condition, [x, y]: Point): void {
  context.fillStyle = getColor(condition);
  context.beginPath();
  context.roundRect(x - SYMBOL_SIZE / 2, y - SYMBOL_SIZE, SYMBOL_SIZE, SYMBOL_SIZE, 3);
  context.fill();
  context.fillStyle = getColor("background");
  context.font = `bold ${CANVAS_FONT}`;
  context.textAlign = "center";
  context.fillText(CONDITION_SYMBOLS[condition], x, y - 3);
}

/** Draws one area per feeder and condition. */
export function drawConditionAreas(
  context: CanvasRenderingContext2D,
  projection: Projection,
  snapshot: Snapshot,
): void {
  context.lineWidth = 1;
  for (const condition of CONDITIONS.toReversed()) {
    const pattern = createHatchPattern(context, condition);
    context.strokeStyle = getColor(condition);
    for (const buses of group(snapshot.busesByCondition[condition], (bus) => getFeederId(snapshot, bus)).values()) {
      const outline = computeOutline(buses.map((bus) => projection.points[bus]));
      context.beginPath();
      for (const point of outline) context.lineTo(...point);
      context.closePath();
      context.fillStyle = pattern;
      context.fill();
      context.stroke();
      drawSymbol(context, condition, least(outline, ([, y]) => y) as Point);
    }
  }
}
