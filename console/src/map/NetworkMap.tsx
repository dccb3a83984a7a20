import { useSignal, useSignalEffect } from "@preact/signals";
import { useLayoutEffect, useMemo, useRef } from "preact/hooks";
import { formatCount } from "../format";
import { getBusName } from "../grid/network";
import { BusVoltage } from "../shell/widgets";
import { displayedSnapshot, displayedTopology, focusedBuses, selectedBus } from "../state/selection";
import type { Model } from "../state/session";

import { Legend } from "./Legend";
import { Viewport } from "./viewport";

export function NetworkMap({ model }: { model: Model }) {
  const container = useRef<HTMLDivElement>(null);
  const canvas = useRef<HTMLCanvasElement>(null);
  const viewport = useRef<Viewport>();
  const hover = useSignal<{ bus: number; left: number; top: number } | undefined>(undefined);
  const snapshot = displayedSnapshot.value;
  const topology = displayedTopology.value;
  const bus = selectedBus.value;
  const scene = useMemo(() => ({ model, topology, snapshot, selectedBus: bus }), [model, topology, snapshot, bus]);

  useLayoutEffect(() => {
    if (viewport.current) viewport.current.setScene(scene);
    else if (container.current && canvas.current)
      viewport.current = new Viewport(container.current, canvas.current, scene);
  }, [scene]);
  useLayoutEffect(() => () => viewport.current?.dispose(), []);
  useSignalEffect(() => {
    hover.value = undefined;
    if (focusedBuses.value.length > 0) viewport.current?.showBuses(focusedBuses.value);
  });

  const updateHover = (event: PointerEvent) => {
    const isHovering = event.type === "pointermove" && event.buttons === 0;
    const hoveredBus = isHovering ? viewport.current?.findBusAtPointer(event) : undefined;
    hover.value = hoveredBus === undefined ? undefined : { bus: hoveredBus, left: event.clientX, top: event.clientY };
  };
  const selectBusAtPointer = (event: MouseEvent) => {
    selectedBus.value = viewport.current?.findBusAtPointer(event) ?? bus;
  };

  return (
    <section class="map" aria-label="Network map">
      {/* biome-ignore lint/a11y/useKeyWithClickEvents: the search field selects a bus by keyboard. */}
      <div
        ref={container}
        class="viewport"
        role="img"
        aria-label={`Map of ${formatCount(model.buses.length, "bus", "buses")}`}
        onPointerMove={updateHover}
        onPointerLeave={updateHover}
        onClick={selectBusAtPointer}
      >
        <canvas ref={canvas} />
      </div>

      <div class="map-controls">
        <button type="button" aria-label="Zoom in" onClick={() => viewport.current?.multiplyScale(2)}>
          +
        </button>
        <button type="button" aria-label="Zoom out" onClick={() => viewport.current?.multiplyScale(0.5)}>
          −
        </button>
        <button type="button" onClick={() => viewport.current?.showOverview()}>
          Overview
        </button>
      </div>
      <Legend />
      {snapshot && hover.value && (
        <div class="overlay tooltip" role="tooltip" style={{ left: hover.value.left, top: hover.value.top }}>
          {getBusName(model, hover.value.bus)} <BusVoltage snapshot={snapshot} bus={hover.value.bus} />
        </div>
      )}
    </section>
  );
}
