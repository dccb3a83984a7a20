import { extent } from "d3-array";
import { type ZoomTransform, zoomIdentity } from "d3-zoom";
import type { Point } from "../grid/network";

// In CSS pixels; enough for the symbol above an area.
// Includes the height of a banner.
const MARGIN = 48;

/** Returns the transform that centers `points` in a viewport, at a scale of at most `maxScale`. */
export function fitPoints(points: Point[], [width, height]: Point, maxScale = Number.POSITIVE_INFINITY): ZoomTransform {
  const [left = 0, right = 0] = extent(points, ([x]) => x);
  const [top = 0, bottom = 0] = extent(points, ([, y]) => y);
  const scale = Math.min((width - 2 * MARGIN) / (right - left), (height - 2 * MARGIN) / (bottom - top), maxScale);
  return zoomIdentity
    .translate(width / 2, height / 2)
    .scale(Number.isFinite(scale) ? scale : 1)
    .translate(-(left + right) / 2, -(top + bottom) / 2);
}

/** The positions of the buses in a viewport, in CSS pixels. */
export class Projection {
  readonly points: Point[];

  constructor(
    positions: Point[],
    transform: ZoomTransform,
    readonly size: Point,
  ) {
    this.points = positions.map((position) => transform.apply(position));
  }

  /** Whether the bounding box of the two buses intersects the viewport. */
  isVisible(from: number, to = from): boolean {
    const a = this.points[from];
    const b = this.points[to];
    return (
      Math.max(a[0], b[0]) >= 0 &&
      Math.min(a[0], b[0]) <= this.size[0] &&
      Math.max(a[1], b[1]) >= 0 &&
      Math.min(a[1], b[1]) <= this.size[1]
    );
  }

  findNearestBus([x, y]: Point, maxDistance: number): number | undefined {
    let nearestBus: number | undefined;
    let minSquaredDistance = maxDistance ** 2;
    this.points.forEach((point, bus) => {
      const squaredDistance = (point[0] - x) ** 2 + (point[1] - y) ** 2;
      if (squaredDistance < minSquaredDistance) {
        minSquaredDistance = squaredDistance;
        nearestBus = bus;
      }
    });
    return nearestBus;
  }
}
