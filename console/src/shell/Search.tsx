import { useMemo, useState } from "preact/hooks";
import { formatInteger } from "../format";
import { getFeederName, isSensor } from "../grid/network";
import { findEntries, indexElements, indexFeedersAndZones, type SearchEntry } from "../grid/search";
import { getFeederId } from "../grid/snapshot";
import { displayedSnapshot, focusBuses, revealElement, selectPanel } from "../state/selection";
import type { Model } from "../state/session";

function focusEntry(model: Model, { id, kind, element }: SearchEntry): void {
  const snapshot = displayedSnapshot.value;
  if (element) {
    focusBuses(element.buses);
    if (element.component !== "node") selectPanel(isSensor(element) ? "Sensors" : "Switching");
    revealElement(id);
  } else if (snapshot) {
    const getGroupId = (bus: number) => (kind === "zone" ? snapshot.buses.zone_id[bus] : getFeederId(snapshot, bus));
    focusBuses(model.supplyOrder.filter((bus) => getGroupId(bus) === id));
  }
}

/** An element with the name and kind of another result also has its ID and feeder. */
function describeEntry(model: Model, entry: SearchEntry, results: SearchEntry[]): string {
  const { id, name, kind, element } = entry;
  if (!results.some((other) => other !== entry && other.name === name && other.kind === kind)) return kind;
  const snapshot = displayedSnapshot.peek();
  const feederName = snapshot && element && getFeederName(model, getFeederId(snapshot, element.buses[0]));
  return feederName ? `${kind} ${id} · ${feederName}` : `${kind} ${id}`;
}

export function Search({ model }: { model: Model }) {
  const [query, setQuery] = useState("");
  const [activeIndex, setActiveIndex] = useState(0);
  const elementIndex = useMemo(() => indexElements(model), [model]);
  const { entries: results, remainingCount } = useMemo(() => {
    const snapshot = displayedSnapshot.peek();
    return findEntries([elementIndex, snapshot ? indexFeedersAndZones(model, snapshot) : []], query);
  }, [model, elementIndex, query]);

  const changeQuery = (text: string) => {
    setQuery(text);
    setActiveIndex(0);
  };
  const selectEntry = (entry: SearchEntry) => {
    focusEntry(model, entry);
    changeQuery("");
  };
  const handleKey = (event: KeyboardEvent) => {
    const { key } = event;
    // By default these keys move the caret.
    if (key === "ArrowDown" || key === "ArrowUp") event.preventDefault();
    if (key === "ArrowDown") setActiveIndex(Math.min(activeIndex + 1, results.length - 1));
    if (key === "ArrowUp") setActiveIndex(Math.max(activeIndex - 1, 0));
    if (key === "Enter" && results[activeIndex]) selectEntry(results[activeIndex]);
  };

  return (
    <div class="search">
      <input
        type="search"
        role="combobox"
        aria-label="Search"
        aria-expanded={query !== ""}
        aria-controls="search-results"
        aria-activedescendant={`search-result-${activeIndex}`}
        placeholder="Search buses, switches and sensors by name or ID"
        value={query}
        onInput={(event) => changeQuery(event.currentTarget.value)}
        onKeyDown={handleKey}
        onBlur={() => changeQuery("")}
      />
      {query && (
        <div id="search-results" class="overlay" role="listbox">
          {results.map((entry, index) => (
            <div
              key={`${entry.kind}/${entry.id}`}
              id={`search-result-${index}`}
              role="option"
              tabIndex={-1}
              aria-selected={index === activeIndex}
              onPointerDown={() => selectEntry(entry)}
            >
              {entry.name} <span class="muted">{describeEntry(model, entry, results)}</span>
            </div>
          ))}
          {results.length === 0 && <div class="muted">No match</div>}
          {remainingCount > 0 && (
            <div class="muted">{formatInteger(remainingCount)} more; add a word to narrow the search</div>
          )}
        </div>
      )}
    </div>
  );
}
