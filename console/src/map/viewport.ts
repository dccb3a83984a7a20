import { type Selection, select } from "d3-selection";
import { type D3ZoomEvent, zoom, zoomIdentity } from "d3-zoom";
import type { Point } from "../grid/network";
import { fitPoints, Projection } from "./projection";
import { drawScene, type Scene } from "./scene";

const REDRAW_DELAY_MS = 80;
const PICK_RADIUS = 16;
// Zooming to a single bus leaves roughly this many buses visible.
const FOCUS_BUS_COUNT = 100;

/**
 * Pans and zooms a canvas inside `container`. A gesture only transforms the last image, so its frame rate does not
 * depend on the network's size. The scene is redrawn when the gesture pauses.
 */
export class Viewport {
  private readonly behavior = zoom<HTMLElement, unknown>();
  private readonly selection: Selection<HTMLElement, unknown, null, undefined>;
  private readonly resizeObserver = new ResizeObserver(() => this.handleResize());
  private transform = zoomIdentity;
  private drawnTransform = zoomIdentity;
  private overviewTransform = zoomIdentity;
  private projection?: Projection;
  private redrawTimer?: number;

  constructor(
    private readonly container: HTMLElement,
    private readonly canvas: HTMLCanvasElement,
    private scene: Scene,
  ) {
    this.behavior.clickDistance(4).on("zoom", (event) => this.handleZoom(event));
    this.selection = select(container).call(this.behavior);
    this.resizeObserver.observe(container);
  }

  dispose(): void {
    this.resizeObserver.disconnect();
    clearTimeout(this.redrawTimer);
  }

  setScene(scene: Scene): void {
    this.scene = scene;
    this.redrawScene();
  }

  showOverview(): void {
    this.behavior.transform(this.selection, this.overviewTransform);
    this.redrawScene();
  }

  showBuses(buses: number[]): void {
    const { positions } = this.scene.model;
    const maxScale = this.overviewTransform.k * Math.max(1, Math.sqrt(positions.length / FOCUS_BUS_COUNT));
    this.behavior.transform(
      this.selection,
      fitPoints(
        buses.map((bus) => positions[bus]),
        this.getSize(),
        maxScale,
      ),
    );
    this.redrawScene();
  }

  multiplyScale(factor: number): void {
    this.behavior.scaleBy(this.selection, factor);
  }

  findBusAtPointer({ clientX, clientY }: MouseEvent): number | undefined {
    const { left, top } = this.container.getBoundingClientRect();
    const position = this.transform.invert([clientX - left, clientY - top]);
    return this.projection?.findNearestBus(this.drawnTransform.apply(position), PICK_RADIUS);
  }

  private getSize(): Point {
    return [this.container.clientWidth, this.container.clientHeight];
  }

  private handleResize(): void {
    const isOverview = this.transform === this.overviewTransform;
    this.overviewTransform = fitPoints(this.scene.model.positions, this.getSize());
    this.behavior.scaleExtent([this.overviewTransform.k / 2, this.overviewTransform.k * 2000]);
    if (isOverview) this.showOverview();
    else this.redrawScene();
  }

  private handleZoom({ transform }: D3ZoomEvent<HTMLElement, unknown>): void {
    this.transform = transform;
    const [x, y] = transform.apply(this.drawnTransform.invert([0, 0]));
    this.canvas.style.transform = `translate(${x}px, ${y}px) scale(${transform.k / this.drawnTransform.k})`;
    clearTimeout(this.redrawTimer);
    this.redrawTimer = setTimeout(() => this.redrawScene(), REDRAW_DELAY_MS);
  }

  private redrawScene(): void {
    clearTimeout(this.redrawTimer);
    this.drawnTransform = this.transform;
    this.projection = new Projection(this.scene.model.positions, this.transform, this.getSize());
    this.canvas.style.transform = "";
    drawScene(this.canvas, this.projection, this.scene);
  }
}
