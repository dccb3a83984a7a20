// Breadth-first spanning forests of buses.

import { range } from "d3-array";
import { isBranch, listNeighbors, type Network } from "./network";
import type { Topology } from "./topology";

export interface TreeNode {
  bus: number;
  depth: number;
  parent?: TreeNode;
}

/** Tree nodes by bus. A parent precedes its children. */
export type Forest = Map<number, TreeNode>;

const listSources = (network: Network, bus: number) =>
  network.elementsByBus[bus].filter(({ component }) => component === "source");

/** Adds those `roots` that `forest` lacks, and every new bus that is reachable from them. */
export function extendForest(forest: Forest, roots: number[], getNeighbors: (bus: number) => number[]): Forest {
  const queue: TreeNode[] = [];
  const addBus = (bus: number, parent?: TreeNode) => {
    if (forest.has(bus)) return;
    const node = { bus, parent, depth: parent ? parent.depth + 1 : 0 };
    forest.set(bus, node);
    queue.push(node);
  };
  for (const root of roots) addBus(root);
  for (const node of queue) {
    for (const neighbor of getNeighbors(node.bus)) addBus(neighbor, node);
  }
  return forest;
}

/**
 * Spans all buses along closed branches: first from the sources, then each island without a source. The connected buses
 * with one of the `feederIds` form one subtree, so that a closed tie does not attach a part of a feeder to its neighbor.
 */
export function buildSupplyForest(network: Network, topology: Topology, feederIds: (number | undefined)[]): Forest {
  const buses = range(network.buses.length);
  const getNeighbors = (bus: number) => listNeighbors(network, bus, (branch) => topology.listConnectedBuses(branch));
  const sources = buses.filter((bus) => listSources(network, bus).length > 0);
  const enteredBuses: Forest = new Map();
  const enterFeeder = (bus: number) => {
    if (enteredBuses.has(bus)) return false;
    extendForest(enteredBuses, [bus], (from) => getNeighbors(from).filter((to) => feederIds[to] === feederIds[from]));
    return true;
  };
  const getChildren = (bus: number) => {
    enterFeeder(bus);
    return getNeighbors(bus).filter((neighbor) => feederIds[neighbor] === feederIds[bus] || enterFeeder(neighbor));
  };
  sources.forEach(enterFeeder);
  const forest = extendForest(new Map(), sources, getChildren);
  for (const bus of buses) extendForest(forest, [bus], getChildren);
  return forest;
}

/** Spans `members`, which are in supply order, along closed branches from the feeder's head. */
export function buildFeederForest(
  network: Network,
  topology: Topology,
  feederId: number,
  members: Set<number>,
): Forest {
  const isMember = (bus: number) => members.has(bus);
  const getNeighbors = (bus: number) =>
    listNeighbors(network, bus, (branch) => topology.listConnectedBuses(branch)).filter(isMember);
  const head = network.hasFixedFeeders ? undefined : network.elements.get(feederId);
  // A feeder that contains its source has the ID of any of its buses.
  const headBuses = head && isBranch(head) ? head.buses.filter(isMember) : [];
  const sourceBuses = [...members].filter((bus) =>
    listSources(network, bus).some((source) => topology.isInService(source)),
  );
  const forest: Forest = new Map();
  for (const root of [...sourceBuses, ...headBuses, ...members]) extendForest(forest, [root], getNeighbors);
  return forest;
}
