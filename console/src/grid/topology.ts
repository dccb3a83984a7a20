import type { Attributes, LoggedChange, TopologyChange } from "../api/types";
import { type Element, getStatusKeys, type Network, STATUS_KEYS } from "./network";

// power-grid-model's marker of an 8-bit integer that is not given.
const ABSENT_INTEGER = -128;
// The attributes that a topology change can set.
const STATE_KEYS = [...STATUS_KEYS.flat(), "tap_pos"];

/** Omits the components and attributes that the change does not give, and converts booleans to numbers. */
export function normalizeChange(change: LoggedChange): TopologyChange {
  const normalizeElement = (element: Record<string, number | boolean | null>): Attributes =>
    Object.fromEntries(
      Object.entries(element)
        .filter(([key, value]) => value !== null && (key === "id" || value !== ABSENT_INTEGER))
        .map(([key, value]) => [key, Number(value)]),
    );
  const components = Object.entries(change.update).map(([name, rows]) => [name, (rows ?? []).map(normalizeElement)]);
  return { ...change, update: Object.fromEntries(components) };
}

/** Returns the updates that lead from `activated` to `later`, which is another version of the same model. */
export function listUpdates(activated: Network, later: Network): Attributes[] {
  return [...later.elements.values()].flatMap(({ id, attributes }) => {
    const previous = activated.elements.get(id)?.attributes;
    const entries = STATE_KEYS.filter((key) => attributes[key] !== previous?.[key]).map((key) => [
      key,
      attributes[key],
    ]);
    return entries.length > 0 ? [{ id, ...Object.fromEntries(entries) }] : [];
  });
}

/** The statuses and tap positions under one topology version. */
export class Topology {
  private readonly changedAttributes = new Map<number, Attributes>();

  /** `earlierUpdates` and then `changes` lead from the model's activation to that version. */
  constructor(
    readonly changes: TopologyChange[],
    earlierUpdates: Attributes[] = [],
  ) {
    for (const update of [...earlierUpdates, ...changes.flatMap((change) => Object.values(change.update).flat())]) {
      this.changedAttributes.set(update.id, { ...this.changedAttributes.get(update.id), ...update });
    }
  }

  getAttribute(element: Element, key: string): number {
    return this.changedAttributes.get(element.id)?.[key] ?? element.attributes[key];
  }

  /** Returns the position that the estimator uses: a file's position outside the tap range is clamped. */
  getTapPosition(transformer: Element): number {
    const [lowest, highest] = getTapRange(transformer);
    const position = this.getAttribute(transformer, "tap_pos") ?? transformer.attributes.tap_nom ?? 0;
    return Math.min(Math.max(position, lowest), highest);
  }

  /** Whether a branch is closed at every end, an appliance is connected, or a sensor is not excluded. */
  isInService(element: Element): boolean {
    return getStatusKeys(element).every((key) => this.getAttribute(element, key));
  }

  /** Returns the buses at the closed ends of `branch`. It connects them, whatever the state of a third end. */
  listConnectedBuses(branch: Element): number[] {
    const keys = getStatusKeys(branch);
    return branch.buses.filter((_, end) => this.getAttribute(branch, keys[end]));
  }
}

export function getTapRange({ attributes: { tap_min, tap_max } }: Element): [lowest: number, highest: number] {
  return [Math.min(tap_min, tap_max), Math.max(tap_min, tap_max)];
}
