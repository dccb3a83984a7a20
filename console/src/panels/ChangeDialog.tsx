// Confirms and submits a topology change.

import { signal } from "@preact/signals";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { describeError, isRefusal, postJson } from "../api/client";
import type { Attributes, TopologyChange, Update } from "../api/types";
import { formatTime } from "../format";
import { type Element, getBusName, getElementName, getStatusKeys, isSensor } from "../grid/network";
import { type Resource, settleResource } from "../state/resource";
import { pausedId, revealElement } from "../state/selection";
import { type Model, readOnlyReason } from "../state/session";
import { isModelOutdated, loadChangesUpTo, modelVersion } from "../state/topologyLog";
import { StudySummary } from "./StudySummary";

interface Proposal {
  /** Another model may give the element's ID to another element. */
  model: Model;
  title: string;
  location: string;
  effect: string;
  /** A retry repeats it, so the change is applied once. */
  requestId: string;
  element: Element;
  /** Empty for a release. */
  attributes: Attributes;
  /** The ends whose status is among `attributes`. Each can have its own breaker. */
  ends: { statusKey: string; busName: string }[];
}

const proposal = signal<Proposal | undefined>(undefined);

interface ChangeButtonProps {
  model: Model;
  element: Element;
  action: string;
  attributes: Attributes;
  effect: string;
}

const hasStudy = (element: Element, attributes: Attributes) => !isSensor(element) && Object.keys(attributes).length > 0;

/** Opens the dialog for setting `attributes` of `element`, or without any for releasing its overrides. */
export function ChangeButton({ model, element, action, attributes, effect }: ChangeButtonProps) {
  const proposeChange = () => {
    const busNames = element.buses.map((bus) => getBusName(model, bus));
    proposal.value = {
      title: `${action}: ${getElementName(model, element.id)}`,
      location: busNames.join(" – "),
      effect,
      model,
      requestId: `console-${crypto.getRandomValues(new BigUint64Array(2)).join("-")}`,
      element,
      attributes,
      ends: busNames
        .map((busName, index) => ({ statusKey: getStatusKeys(element)[index], busName }))
        .filter(({ statusKey }) => statusKey in attributes),
    };
  };
  const disabledReason =
    readOnlyReason.value ?? (pausedId.value === undefined ? undefined : "Go live to make a change");
  const hasPreview = readOnlyReason.value && pausedId.value === undefined && hasStudy(element, attributes);
  return (
    <>
      <button type="button" disabled={disabledReason !== undefined} title={disabledReason} onClick={proposeChange}>
        {action}
      </button>
      {hasPreview && (
        <button type="button" class="link preview" title={action} onClick={proposeChange}>
          Preview
        </button>
      )}
    </>
  );
}

async function submitChange(
  requestId: string,
  model: Model,
  body: { update: Update } | { release: number[] },
): Promise<Resource<TopologyChange>> {
  try {
    const request = { request_id: requestId, model_version: model.version, ...body };
    const change = await postJson<TopologyChange>("topology/changes", request);
    // The change is durable even if this read fails; the next poll repeats the read.
    await settleResource(loadChangesUpTo(change.topology_version));
    return { value: change };
  } catch (error) {
    const summary = isRefusal(error) ? "The change was refused" : "The result is unknown, and confirming again is safe";
    return { error: `${summary}: ${describeError(error)}` };
  }
}

function ProposalDialog(props: Proposal) {
  const { title, location, effect, model, requestId, element, attributes, ends } = props;
  const dialog = useRef<HTMLDialogElement>(null);
  const [isPending, setPending] = useState(false);
  const [{ value: change, error }, setResult] = useState<Resource<TopologyChange>>({});
  const [selectedKeys, setSelectedKeys] = useState(Object.keys(attributes));
  const isRelease = Object.keys(attributes).length === 0;
  useLayoutEffect(() => dialog.current?.showModal(), []);

  const selectedAttributes = Object.fromEntries(selectedKeys.map((key) => [key, attributes[key]]));
  const update = { [element.component]: [{ id: element.id, ...selectedAttributes }] };
  const confirmChange = async () => {
    setPending(true);
    setResult(await submitChange(requestId, model, isRelease ? { release: [element.id] } : { update }));
    setPending(false);
  };
  const toggleKey = (key: string) =>
    setSelectedKeys((keys) => (keys.includes(key) ? keys.filter((other) => other !== key) : [...keys, key]));
  // A browser closes a dialog on Escape, and does not always let the page prevent that.
  const closeDialog = () => {
    if (isPending) dialog.current?.showModal();
    else proposal.value = undefined;
    if (change) revealElement(element.id);
  };
  const isOutdated = !change && (isModelOutdated.value || modelVersion.value !== model.version);
  const canConfirm = !readOnlyReason.value && !isPending && !isOutdated && (isRelease || selectedKeys.length > 0);
  return (
    <dialog ref={dialog} aria-label={title} onClose={closeDialog}>
      <h2>{title}</h2>
      <p class="muted">{location}</p>
      <p>
        {change
          ? `Saved as topology version ${change.topology_version}, effective from ${formatTime(change.effective_snapshot_id)}.`
          : effect}
      </p>
      {!change && ends.length > 1 && (
        <>
          <p>Select only the ends whose breakers have this state. Telemetry changes only the ends that it reports.</p>
          {ends.map(({ statusKey, busName }) => (
            <label key={statusKey}>
              <input
                type="checkbox"
                checked={selectedKeys.includes(statusKey)}
                disabled={isPending || error !== undefined}
                onChange={() => toggleKey(statusKey)}
              />
              {busName} ({statusKey})
            </label>
          ))}
        </>
      )}
      {!change && !isOutdated && hasStudy(element, selectedAttributes) && (
        <StudySummary key={JSON.stringify(update)} model={model} update={update} />
      )}
      {isPending && <p role="status">Saving…</p>}
      {error && <p class="error">{error}</p>}
      {isOutdated && <p class="error">Another network model was activated. Select the element again.</p>}
      <footer>
        <button type="button" disabled={isPending} onClick={closeDialog}>
          {change || error ? "Done" : "Cancel"}
        </button>
        {!change && (
          <button
            type="button"
            class="primary"
            disabled={!canConfirm}
            title={readOnlyReason.value}
            onClick={confirmChange}
          >
            Confirm
          </button>
        )}
      </footer>
    </dialog>
  );
}

export function ChangeDialog() {
  return proposal.value ? <ProposalDialog key={proposal.value.requestId} {...proposal.value} /> : null;
}
