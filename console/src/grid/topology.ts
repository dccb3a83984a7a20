import type { Attributes, TopologyChange } from "../api/types";
import { type Element, getStatusKeys } from "./network";

/** The statuses and tap positions under one topology version. */
export class Topology {
  private readonly changedAttributes = new Map<number, Attributes>();

  /** `changes` are all changes from the model's activation up to that version, in order. */
  constructor(readonly changes: TopologyChange[]) {
    for (const update of changes.flatMap((change) => Object.values(change.update).flat())) {
      const givenValues = Object.fromEntries(Object.entries(update).filter(([, value]) => value !== null));
      this.changedAttributes.set(update.id, { ...this.changedAttributes.get(update.id), ...givenValues });
    }
  }

  getAttribute(element: Element, key: string): number {
    return this.changedAttributes.get(element.id)?.[key] ?? element.attributes[key];
  }

  /** Whether a branch is closed at every end, an appliance is connected, or a sensor is not excluded. */
  isInService(element: Element): boolean {
    return getStatusKeys(element).every((key) => this.getAttribute(element, key));
  }
}
