import { useMemo, useState } from "preact/hooks";
import { isSensor } from "../grid/network";
import { findEntries, indexElements, indexFeedersAndZones, type SearchEntry } from "../grid/search";
import { getFeederId } from "../grid/snapshot";
import { displayedSnapshot, focusBuses, selectPanel } from "../state/selection";
import type { Model } from "../state/session";

function focusEntry(model: Model, { id, kind, element }: SearchEntry): void {
  const snapshot = displayedSnapshot.value;
  if (element) {
    focusBuses(element.buses);
    if (element.component !== "node") selectPanel(isSensor(element) ? "Sensors" : "Switching");
  } else if (snapshot) {
    const getGroupId = (bus: number) => (kind === "zone" ? snapshot.buses.zone_id[bus] : getFeederId(snapshot, bus));
    focusBuses(model.supplyOrder.filter((bus) => getGroupId(bus) === id));
  }
}

export function Search({ model }: { model: Model }) {
  const [query, setQuery] = useState("");
  const [activeIndex, setActiveIndex] = useState(0);
  const elementIndex = useMemo(() => indexElements(model), [model]);
  const results = useMemo(() => {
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
  const handleKey = ({ key }: KeyboardEvent) => {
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
              {entry.name} <span class="muted">{entry.kind}</span>
            </div>
          ))}
          {results.length === 0 && <div class="muted">No match</div>}
        </div>
      )}
    </div>
  );
}
