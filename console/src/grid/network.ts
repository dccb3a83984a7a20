// The active model, with the states of its activation. A `bus` is an index into the buses in ascending order of ID, and
// so also a row of an estimate's bus table.

import type { Attributes, NetworkDataset } from "../api/types";

export type Point = [x: number, y: number];

export interface Element {
  id: number;
  component: string;
  attributes: Attributes;
  /** A branch's ends, or the one bus of a node, appliance or sensor. */
  buses: number[];
}

export interface Network {
  elements: Map<number, Element>;
  buses: Element[];
  branches: Element[];
  /** The branches, appliances and sensors at each bus. */
  elementsByBus: Element[][];
  names: Record<number, string | undefined>;
  externalIds: Record<number, string | undefined>;
  coordinates: (Point | undefined)[];
  /** Whether the model defines the feeders, whose IDs are then unrelated to element IDs. */
  hasFixedFeeders: boolean;
}

const NODE_KEYS = ["node", "from_node", "to_node", "node_1", "node_2", "node_3"];
export const STATUS_KEYS = [["status"], ["from_status", "to_status"], ["status_1", "status_2", "status_3"]];
// The values of measured_terminal_type for branch_to, branch3_2 and branch3_3. All others measure end 0.
const END_BY_TERMINAL_TYPE: Record<number, number | undefined> = { 1: 1, 7: 1, 8: 2 };

export const isSensor = (element: Element) => element.component.endsWith("_sensor");
export const isBranch = (element: Element) => element.buses.length > 1;

/** Returns the name of the status attribute of each end. */
export const getStatusKeys = (element: Element) => STATUS_KEYS[element.buses.length - 1];

function listElements({ attributes, data }: NetworkDataset): Element[] {
  return Object.entries(data).flatMap(([component, rows]) =>
    rows.map((row) => {
      const values: Attributes = {};
      for (const [index, key] of attributes[component].entries()) values[key] = row[index];
      return { id: values.id, component, attributes: values, buses: [] };
    }),
  );
}

export function buildNetwork(dataset: NetworkDataset): Network {
  const allElements = listElements(dataset);
  const elements = new Map(allElements.map((element) => [element.id, element]));
  const buses = allElements.filter(({ component }) => component === "node").sort((a, b) => a.id - b.id);
  for (const [bus, node] of buses.entries()) node.buses = [bus];

  const elementsByBus = buses.map((): Element[] => []);
  const getBuses = (id: number) => elements.get(id)?.buses ?? [];
  const connectElement = (element: Element, ends: number[]) => {
    element.buses = ends;
    for (const bus of new Set(ends)) elementsByBus[bus].push(element);
  };
  for (const element of allElements) {
    if (element.component === "node" || isSensor(element)) continue;
    connectElement(
      element,
      NODE_KEYS.flatMap((key) => getBuses(element.attributes[key])),
    );
  }
  const excludedIds = new Set(dataset.gridse.excluded_sensors);
  for (const sensor of allElements.filter(isSensor)) {
    const { measured_object, measured_terminal_type } = sensor.attributes;
    sensor.attributes.status = Number(!excludedIds.has(sensor.id));
    connectElement(sensor, [getBuses(measured_object)[END_BY_TERMINAL_TYPE[measured_terminal_type] ?? 0]]);
  }
  const coordinates = buses.map(({ id }) => dataset.gridse.coordinates?.[id]);
  return {
    elements,
    buses,
    branches: allElements.filter(isBranch),
    elementsByBus,
    names: dataset.gridse.names ?? {},
    externalIds: dataset.gridse.external_ids ?? {},
    coordinates,
    hasFixedFeeders: "feeders" in dataset.gridse,
  };
}

/** Returns the buses that share a branch with `bus`, among the ends that `listEnds` gives for each branch. */
export function listNeighbors(network: Network, bus: number, listEnds: (branch: Element) => number[]): number[] {
  return network.elementsByBus[bus]
    .filter(isBranch)
    .map(listEnds)
    .flatMap((ends) => (ends.includes(bus) ? ends.filter((end) => end !== bus) : []));
}

export function describeComponent({ component }: Element): string {
  return component === "node" ? "bus" : component.replace(/^a?sym_/, "").replaceAll("_", " ");
}

export function getElementName(network: Network, id: number): string {
  const element = network.elements.get(id);
  return network.names[id] ?? `${element ? describeComponent(element) : "element"} ${id}`;
}

/** Returns the bus of `network` with the external ID of `previous`'s bus `id`, or else its name, or else its ID. */
export function findSameBus(previous: Network, id: number, network: Network): number | undefined {
  const matchLabel = (key: "externalIds" | "names") =>
    previous[key][id] ? network.buses.filter((bus) => network[key][bus.id] === previous[key][id]) : [];
  const isSameId = (bus: Element) => bus.id === id && network.names[id] === previous.names[id];
  const candidates = [matchLabel("externalIds"), matchLabel("names"), network.buses.filter(isSameId)];
  return candidates.find((buses) => buses.length === 1)?.[0].buses[0];
}

export const getBusName = (network: Network, bus: number) => getElementName(network, network.buses[bus].id);

/** An automatically drawn feeder has the ID, and so the name, of its head branch. */
export const getFeederName = (network: Pick<Network, "names" | "hasFixedFeeders">, feederId: number) =>
  (network.hasFixedFeeders ? undefined : network.names[feederId]) ?? `feeder ${feederId}`;
