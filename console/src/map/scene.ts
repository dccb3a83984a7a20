// Draws the network on a 2D canvas, which needs no GPU.

import { group, range } from "d3-array";
import { getBusName, type Point } from "../grid/network";
import { getFeederId, hasVoltage, isInferred, type Snapshot } from "../grid/snapshot";
import type { Topology } from "../grid/topology";
import type { Model } from "../state/session";
import { CANVAS_FONT, getColor, getVoltageColor, isOutsideBand } from "../theme";
import { drawConditionAreas } from "./areas";
import type { Projection } from "./projection";

// Buses and open switches get symbols when at most this many buses are visible.
const MAX_DETAILED_BUS_COUNT = 2500;
const MAX_LABELED_BUS_COUNT = 60;
// A transformer with at least this rated voltage marks a substation.
const MIN_SUBSTATION_VOLTAGE = 50_000;

export interface Scene {
  model: Model;
  topology: Topology;
  snapshot?: Snapshot;
  selectedBus?: number;
}

type Segment = [from: number, to: number];

class ScenePainter {
  private readonly visibleBuses: number[];
  private readonly isDetailed: boolean;
  private readonly noValueColor = getColor("no-value");

  constructor(
    private readonly context: CanvasRenderingContext2D,
    private readonly projection: Projection,
    private readonly scene: Scene,
  ) {
    this.visibleBuses = range(scene.model.buses.length).filter((bus) => projection.isVisible(bus));
    this.isDetailed = this.visibleBuses.length <= MAX_DETAILED_BUS_COUNT;
  }

  drawLayers(): void {
    const { snapshot } = this.scene;
    const closedSegments = this.listSegments("closed");
    this.drawFeederHighlight(closedSegments);
    this.drawClosedBranches(closedSegments);
    if (this.isDetailed) {
      this.drawOpenBranches();
      this.drawBuses(this.visibleBuses);
    } else if (snapshot) {
      // A whole low-voltage grid can be smaller than a pixel.
      this.drawBuses(
        this.visibleBuses.filter(
          (bus) => hasVoltage(snapshot, bus) && isOutsideBand(snapshot.extremes.worst.magnitudes[bus]),
        ),
      );
    }
    this.drawLabels();
    if (snapshot) drawConditionAreas(this.context, this.projection, snapshot);
    this.drawSelection();
  }

  /** A branch has one segment from its first closed end, or else its first, to each other end. */
  private listSegments(state: "closed" | "open"): Segment[] {
    const segments: Segment[] = [];
    for (const branch of this.scene.model.branches) {
      const connectedBuses = this.scene.topology.listConnectedBuses(branch);
      const from = connectedBuses[0] ?? branch.buses[0];
      for (const to of branch.buses) {
        if (to !== from && connectedBuses.includes(to) === (state === "closed") && this.projection.isVisible(from, to))
          segments.push([from, to]);
      }
    }
    return segments;
  }

  /** Returns the color of the end that deviates more from 1 pu. */
  private getSegmentColor([from, to]: Segment): string {
    const { snapshot } = this.scene;
    if (!snapshot || !hasVoltage(snapshot, from) || !hasVoltage(snapshot, to)) return this.noValueColor;
    const u_pu = snapshot.extremes.worst.magnitudes;
    return getVoltageColor(Math.abs(u_pu[from] - 1) > Math.abs(u_pu[to] - 1) ? u_pu[from] : u_pu[to]);
  }

  private strokeSegments(segments: Segment[], color: string, width: number): void {
    const { context, projection } = this;
    context.strokeStyle = color;
    context.lineWidth = width;
    context.beginPath();
    for (const [from, to] of segments) {
      context.moveTo(...projection.points[from]);
      context.lineTo(...projection.points[to]);
    }
    context.stroke();
  }

  private drawFeederHighlight(segments: Segment[]): void {
    const { snapshot, selectedBus } = this.scene;
    if (!snapshot || selectedBus === undefined) return;
    const feederId = getFeederId(snapshot, selectedBus);
    const isMember = (bus: number) => getFeederId(snapshot, bus) === feederId && hasVoltage(snapshot, bus);
    this.context.lineCap = "round";
    this.strokeSegments(
      segments.filter((ends) => ends.every(isMember)),
      getColor("highlight"),
      10,
    );
    this.context.lineCap = "butt";
  }

  private drawClosedBranches(closedSegments: Segment[]): void {
    const { snapshot } = this.scene;
    const isDotted = (ends: Segment) => this.isDetailed && ends.some((bus) => snapshot && isInferred(snapshot, bus));
    for (const [areDotted, sameStyle] of group(closedSegments, isDotted)) {
      this.context.setLineDash(areDotted ? [2, 2] : []);
      for (const [color, segments] of group(sameStyle, (segment) => this.getSegmentColor(segment))) {
        this.strokeSegments(segments, color, this.isDetailed ? 1.75 : 1 / devicePixelRatio);
      }
    }
    this.context.setLineDash([]);
  }

  private drawOpenBranches(): void {
    const { context, projection } = this;
    const segments = this.listSegments("open");
    context.setLineDash([3, 4]);
    this.strokeSegments(segments, getColor("muted"), 1);
    context.setLineDash([]);
    context.fillStyle = getColor("background");
    context.beginPath();
    for (const segment of segments) {
      const [from, to] = segment.map((bus) => projection.points[bus]);
      context.rect((from[0] + to[0]) / 2 - 4, (from[1] + to[1]) / 2 - 4, 8, 8);
    }
    context.fill();
    context.stroke();
  }

  private drawBuses(buses: number[]): void {
    for (const bus of buses) {
      this.context.fillStyle = this.getSegmentColor([bus, bus]);
      this.traceCircle(bus, 2.5);
      this.context.fill();
    }
  }

  private listLabeledBuses(): number[] {
    if (this.visibleBuses.length <= MAX_LABELED_BUS_COUNT) return this.visibleBuses;
    return this.scene.model.branches
      .filter(({ attributes }) => attributes.u1 >= MIN_SUBSTATION_VOLTAGE)
      .map(({ buses }) => buses[1]);
  }

  /** Omits each label that would overlap an earlier one. */
  private drawLabels(): void {
    const { context } = this;
    context.font = CANVAS_FONT;

    context.fillStyle = getColor("text");
    context.strokeStyle = getColor("background");
    context.lineJoin = "round";
    context.lineWidth = 3;
    const anchors: Point[] = [];
    for (const bus of this.listLabeledBuses()) {
      const [x, y] = this.projection.points[bus];
      const name = getBusName(this.scene.model, bus);
      const width = context.measureText(name).width + 12;
      if (anchors.some((anchor) => Math.abs(anchor[0] - x) < width && Math.abs(anchor[1] - y) < 16)) continue;
      anchors.push([x, y]);
      context.strokeText(name, x + 11, y - 5);
      context.fillText(name, x + 11, y - 5);
    }
  }

  private drawSelection(): void {
    if (this.scene.selectedBus === undefined) return;
    this.context.strokeStyle = getColor("accent");
    this.context.lineWidth = 2;
    this.traceCircle(this.scene.selectedBus, 8);
    this.context.stroke();
  }

  private traceCircle(bus: number, radius: number): void {
    this.context.beginPath();
    this.context.arc(...this.projection.points[bus], radius, 0, 2 * Math.PI);
  }
}

export function drawScene(canvas: HTMLCanvasElement, projection: Projection, scene: Scene): void {
  [canvas.width, canvas.height] = projection.size.map((length) => Math.round(length * devicePixelRatio));
  const context = canvas.getContext("2d") as CanvasRenderingContext2D;
  context.scale(devicePixelRatio, devicePixelRatio);
  new ScenePainter(context, projection, scene).drawLayers();
}
