// Finds elements, feeders and zones by the names under which the console shows them.

import { ascending } from "d3-array";
import { describeComponent, type Element, getElementName, getFeederName, type Network } from "./network";
import type { Snapshot } from "./snapshot";

const MAX_RESULT_COUNT = 10;
const RESERVED_BUS_COUNT = 4;

export interface SearchEntry {
  id: number;
  name: string;
  /** "feeder", "zone", or the component of `element`. */
  kind: string;
  element?: Element;
  /** The folded name, and the kind. */
  searchText: string;
}

/** Removes case and diacritics, so that "Müllerstraße" becomes "mullerstrasse". */
export const foldText = (text: string) =>
  text
    .toUpperCase()
    .toLowerCase()
    .normalize("NFKD")
    .replace(/\p{Mn}/gu, "");

/** Returns a function that tests whether a result of foldText contains every word of `query`. */
export function makeMatcher(query: string): (text: string) => boolean {
  const words = foldText(query).match(/\S+/g) ?? [];
  return (text) => words.every((word) => text.includes(word));
}

function makeEntry(id: number, name: string, kind: string, element?: Element): SearchEntry {
  return { id, name, kind, element, searchText: `${foldText(name)} ${kind}` };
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

export interface SearchResult {
  entries: SearchEntry[];
  /** The matches that `entries` omits. */
  remainingCount: number;
}

/** Returns the entries that `query` names as "ID" or "KIND ID", and then those whose name and kind have all its words. */
export function findEntries(indices: SearchEntry[][], query: string): SearchResult {
  if (!query.trim()) return { entries: [], remainingCount: 0 };
  const [, kind = "", id] = query.match(/^\s*(.*\s)?(-?\d+)\s*$/) ?? [];
  const [matchesKind, matchesQuery] = [kind, query].map(makeMatcher);
  const selectEntries = (isMatch: (entry: SearchEntry) => boolean) =>
    indices.flatMap((entries) => entries.filter(isMatch));
  const idMatches = selectEntries((entry) => entry.id === Number(id) && matchesKind(entry.kind));
  const matches = selectEntries((entry) => matchesQuery(entry.searchText));
  // A bus that is named "Bus 7" precedes the bus with the ID 7.
  const foldedQuery = foldText(query.trim());
  const exactMatches = matches.filter(({ searchText, kind }) => searchText.slice(0, -kind.length - 1) === foldedQuery);
  // The feeders and transformers of a substation have its name too, and must not crowd out its buses.
  const [buses, others] = [true, false].map((isBus) => matches.filter(({ kind }) => (kind === "bus") === isBus));
  const nameMatches = others.sort(compareNames).slice(0, MAX_RESULT_COUNT - Math.min(buses.length, RESERVED_BUS_COUNT));
  nameMatches.push(...buses.slice(0, MAX_RESULT_COUNT));
  const entries = [...new Set([...exactMatches, ...idMatches, ...nameMatches.sort(compareNames)])].slice(
    0,
    MAX_RESULT_COUNT,
  );
  return { entries, remainingCount: new Set([...idMatches, ...matches]).size - entries.length };
}
