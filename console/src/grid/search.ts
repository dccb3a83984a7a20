// Finds elements, feeders and zones by the names under which the console shows them.

import { ascending } from "d3-array";
import { describeComponent, type Element, getElementName, getFeederName, type Network } from "./network";
import type { Snapshot } from "./snapshot";

const MAX_RESULT_COUNT = 10;

export interface SearchEntry {
  id: number;
  name: string;
  /** "feeder", "zone", or the component of `element`. */
  kind: string;
  element?: Element;
  lowerCaseName: string;
}

/** Returns a function that tests whether a lower-case text contains every word of `query`. */
export function makeMatcher(query: string): (text: string) => boolean {
  const words = query.toLowerCase().match(/\S+/g) ?? [];
  return (text) => words.every((word) => text.includes(word));
}

function makeEntry(id: number, name: string, kind: string, element?: Element): SearchEntry {
  return { id, name, kind, element, lowerCaseName: name.toLowerCase() };
}

/** Shorter names come first. */
const compareNames = (a: SearchEntry, b: SearchEntry) => a.name.length - b.name.length || ascending(a.name, b.name);

export function indexElements(network: Network): SearchEntry[] {
  return [...network.elements.values()]
    .map((element) => makeEntry(element.id, getElementName(network, element.id), describeComponent(element), element))
    .sort(compareNames);
}

export function indexFeedersAndZones(network: Network, { zones }: Snapshot): SearchEntry[] {
  return [
    ...Array.from(new Set(zones.feeder_id), (id) => makeEntry(id, getFeederName(network, id), "feeder")),
    ...Array.from(zones.id, (id) => makeEntry(id, `Zone ${id}`, "zone")),
  ].sort(compareNames);
}

/** Returns the entries that `query` names as "ID" or "KIND ID", and then those whose names contain all of its words. */
export function findEntries(indices: SearchEntry[][], query: string): SearchEntry[] {
  if (!query.trim()) return [];
  const [, kind = "", id] = query.match(/^\s*(.*\s)?(-?\d+)\s*$/) ?? [];
  const [matchesKind, matchesName] = [kind, query].map(makeMatcher);
  const selectEntries = (isMatch: (entry: SearchEntry) => boolean) =>
    indices.flatMap((entries) => entries.filter(isMatch).slice(0, MAX_RESULT_COUNT));
  const idMatches = selectEntries((entry) => entry.id === Number(id) && matchesKind(entry.kind));
  const nameMatches = selectEntries((entry) => matchesName(entry.lowerCaseName)).sort(compareNames);
  // A bus that is named "Bus 7" precedes the bus with the ID 7.
  const lowerCaseQuery = query.trim().toLowerCase();
  const exactMatches = selectEntries((entry) => entry.lowerCaseName === lowerCaseQuery);
  return [...new Set([...exactMatches, ...idMatches, ...nameMatches])].slice(0, MAX_RESULT_COUNT);
}
