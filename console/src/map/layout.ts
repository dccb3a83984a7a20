// Positions of the buses, in arbitrary units with y pointing down.

import { group, median, range } from "d3-array";
import { hierarchy, tree } from "d3-hierarchy";
import { extendForest, type Forest, type TreeNode } from "../grid/forest";
import { listNeighbors, type Network, type Point } from "../grid/network";

const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

function offsetPoint([x, y]: Point, distance: number, angle: number): Point {
  return [x + distance * Math.cos(angle), y + distance * Math.sin(angle)];
}

/** Returns a tidy tree with the sources at the top. */
function layOutTree(forest: Forest): Point[] {
  const childrenByParent = group(forest.values(), (node) => node.parent);
  // The undefined root joins the trees of the forest.
  const root = hierarchy<TreeNode | undefined>(undefined, (node) => childrenByParent.get(node));
  const positions = new Array<Point>(forest.size);
  for (const { data, x, y } of tree<TreeNode | undefined>().size([1.6, 1])(root)) {
    if (data) positions[data.bus] = [x, y];
  }
  return positions;
}

/** Puts each bus without coordinates next to a neighbor, and an island without any beyond the others. */
function completeCoordinates(network: Network, locatedBuses: number[]): Point[] {
  const positions = network.coordinates.map(
    (point): Point => (point ? [point[0], -point[1]] : [Number.NaN, Number.NaN]),
  );
  const lengths = network.branches.map(({ buses: [from, to] }) =>
    Math.hypot(positions[from][0] - positions[to][0], positions[from][1] - positions[to][1]),
  );
  const spacing = median(lengths) || 1;
  const getNeighbors = (bus: number) => listNeighbors(network, bus, (branch) => branch.buses);
  const forest = extendForest(new Map(), locatedBuses, getNeighbors);
  for (const bus of positions.keys()) extendForest(forest, [bus], getNeighbors);

  let rightmostBus = locatedBuses.reduce((a, b) => (positions[a][0] > positions[b][0] ? a : b));
  for (const { bus, parent } of forest.values()) {
    if (parent) {
      positions[bus] = offsetPoint(positions[parent.bus], spacing / 2, bus * GOLDEN_ANGLE);
    } else if (!network.coordinates[bus]) {
      positions[bus] = offsetPoint(positions[rightmostBus], spacing, 0);
      rightmostBus = bus;
    }
  }
  return positions;
}

const listLocatedBuses = (network: Network) => range(network.buses.length).filter((bus) => network.coordinates[bus]);

/** Whether at least half of the buses have coordinates. Otherwise the map is a drawing of the supply forest. */
export const usesCoordinates = (network: Network) => 2 * listLocatedBuses(network).length >= network.buses.length;

export function computePositions(network: Network, supplyForest: Forest): Point[] {
  return usesCoordinates(network) ? completeCoordinates(network, listLocatedBuses(network)) : layOutTree(supplyForest);
}
