// Confirms and submits a topology change.

import { signal } from "@preact/signals";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { describeError, isRefusal, postJson } from "../api/client";
import type { Attributes, TopologyChange, Update } from "../api/types";
import { formatTime } from "../format";
import { type Element, getBusName, getElementName } from "../grid/network";
import { type Resource, settleResource } from "../state/resource";
import { pausedId } from "../state/selection";
import { type Model, readOnlyReason } from "../state/session";
import { isModelOutdated, loadChangesUpTo, modelVersion } from "../state/topologyLog";

interface Proposal {
  title: string;
  location: string;
  effect: string;
  /** Another model may give the element's ID to another element. */
  proposedModelVersion: number;
  /** A retry repeats the request_id, so the change is applied once. */
  request: { request_id: string; update: Update };
}

const proposal = signal<Proposal | undefined>(undefined);

interface ChangeButtonProps {
  model: Model;
  element: Element;
  action: string;
  attributes: Attributes;
  effect: string;
}

/** Opens the dialog for setting `attributes` of `element`. */
export function ChangeButton({ model, element, action, attributes, effect }: ChangeButtonProps) {
  const proposeChange = () => {
    proposal.value = {
      title: `${action}: ${getElementName(model, element.id)}`,
      location: element.buses.map((bus) => getBusName(model, bus)).join(" – "),
      effect,
      proposedModelVersion: model.version,
      request: {
        request_id: `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`,
        update: { [element.component]: [{ id: element.id, ...attributes }] },
      },
    };
  };
  const disabledReason =
    readOnlyReason.value ?? (pausedId.value === undefined ? undefined : "Go live to make a change");
  return (
    <button type="button" disabled={disabledReason !== undefined} title={disabledReason} onClick={proposeChange}>
      {action}
    </button>
  );
}

async function submitChange(request: Proposal["request"]): Promise<Resource<TopologyChange>> {
  try {
    const change = await postJson<TopologyChange>("topology/changes", request);
    // The change is durable even if this read fails; the next poll repeats the read.
    await settleResource(loadChangesUpTo(change.topology_version));
    return { value: change };
  } catch (error) {
    const summary = isRefusal(error) ? "The change was refused" : "The result is unknown, and confirming again is safe";
    return { error: `${summary}: ${describeError(error)}` };
  }
}

function ProposalDialog({ title, location, effect, proposedModelVersion, request }: Proposal) {
  const dialog = useRef<HTMLDialogElement>(null);
  const [isPending, setPending] = useState(false);
  const [{ value: change, error }, setResult] = useState<Resource<TopologyChange>>({});
  useLayoutEffect(() => dialog.current?.showModal(), []);

  const confirmChange = async () => {
    setPending(true);
    setResult(await submitChange(request));
    setPending(false);
  };
  // A browser closes a dialog on Escape, and does not always let the page prevent that.
  const closeDialog = () => {
    if (isPending) dialog.current?.showModal();
    else proposal.value = undefined;
  };
  const isOutdated = !change && (isModelOutdated.value || modelVersion.value !== proposedModelVersion);
  return (
    <dialog ref={dialog} aria-label={title} onClose={closeDialog}>
      <h2>{title}</h2>
      <p class="muted">{location}</p>
      <p>
        {change
          ? `Saved as topology version ${change.topology_version}, effective from ${formatTime(change.effective_snapshot_id)}.`
          : effect}
      </p>
      {error && <p class="error">{error}</p>}
      {isOutdated && <p class="error">Another network model was activated. Select the element again.</p>}
      <footer>
        <button type="button" disabled={isPending} onClick={closeDialog}>
          {change || error ? "Done" : "Cancel"}
        </button>
        {!change && (
          <button type="button" class="primary" disabled={isPending || isOutdated} onClick={confirmChange}>
            Confirm
          </button>
        )}
      </footer>
    </dialog>
  );
}

export function ChangeDialog() {
  return proposal.value ? <ProposalDialog key={proposal.value.request.request_id} {...proposal.value} /> : null;
}
