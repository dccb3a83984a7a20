import { useMemo, useState } from "preact/hooks";
import { describeComponent, type Element, getElementName, isSensor } from "../grid/network";
import { focusBuses, selectPanel } from "../state/selection";
import type { Model } from "../state/session";

const MAX_RESULT_COUNT = 10;

/** Returns a function that finds the element with an ID, and those whose names contain every word of a query. */
function buildSearchIndex(model: Model): (query: string) => Element[] {
  // Shorter names come first, so an exact match precedes the names that contain it.
  const entries = Object.entries(model.names)
    .map(([id, name = ""]) => ({ id: Number(id), name: name.toLowerCase() }))
    .sort((a, b) => a.name.length - b.name.length || (a.name < b.name ? -1 : 1));
  return (query) => {
    const words = query.toLowerCase().match(/\S+/g);
    if (!words) return [];
    const matches = entries.filter(({ name }) => words.every((word) => name.includes(word))).slice(0, MAX_RESULT_COUNT);
    return [...new Set([Number(query), ...matches.map(({ id }) => id)])].flatMap((id) => model.elements.get(id) ?? []);
  };
}

export function Search({ model }: { model: Model }) {
  const [query, setQuery] = useState("");
  const [activeIndex, setActiveIndex] = useState(0);
  const findElements = useMemo(() => buildSearchIndex(model), [model]);
  const results = useMemo(() => findElements(query), [findElements, query]);

  const changeQuery = (text: string) => {
    setQuery(text);
    setActiveIndex(0);
  };
  const selectElement = (element: Element) => {
    focusBuses(element.buses);
    if (element.component !== "node") selectPanel(isSensor(element) ? "Sensors" : "Switching");
    changeQuery("");
  };
  const handleKey = ({ key }: KeyboardEvent) => {
    if (key === "ArrowDown") setActiveIndex(Math.min(activeIndex + 1, results.length - 1));
    if (key === "ArrowUp") setActiveIndex(Math.max(activeIndex - 1, 0));
    if (key === "Enter" && results[activeIndex]) selectElement(results[activeIndex]);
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
          {results.map((element, index) => (
            <div
              key={element.id}
              id={`search-result-${index}`}
              role="option"
              tabIndex={-1}
              aria-selected={index === activeIndex}
              onPointerDown={() => selectElement(element)}
            >
              {getElementName(model, element.id)} <span class="muted">{describeComponent(element)}</span>
            </div>
          ))}
          {results.length === 0 && <div class="muted">No match</div>}
        </div>
      )}
    </div>
  );
}
