import { sort } from "d3-array";
import { useMemo, useState } from "preact/hooks";
import type { Attributes, SwitchDoubt, TopologyChange } from "../api/types";
import { formatDay, formatInteger, formatLabel, formatTime } from "../format";
import { type Element, getBusName, getElementName, getStatusKeys, isSensor } from "../grid/network";
import { getTapRange } from "../grid/topology";
import { type Column, ElementLink, Placeholder, Section, Table } from "../shell/widgets";
import { loadWithRetries, type Resource } from "../state/resource";
import { listedTopology, pausedId, selectedBus } from "../state/selection";
import type { Model } from "../state/session";
import { switchDoubts } from "../state/switchDoubts";
import { loadChangesFrom, logStart, polledVersion } from "../state/topologyLog";
import { ChangeButton } from "./ChangeDialog";
import { useFrozenRows } from "./frozenRows";

const EFFECT =
  "This records the state in the estimator's model. It does not operate field equipment. " +
  "It overrides the telemetry until you release it or the device agrees.";
const RELEASE_EFFECT = "The estimator's model then follows the device's reports, starting with its last one.";

const describeStatus = (status: number) => (status ? "Closed" : "Open");

/** `statuses` has one entry for each end of `element`. */
function describeStatuses(model: Model, element: Element, statuses: number[]): string {
  if (statuses.every(Boolean) || !statuses.some(Boolean)) return describeStatus(statuses[0]);
  const openBuses = element.buses.filter((_, end) => !statuses[end]);
  return `Partly open at ${openBuses.map((bus) => getBusName(model, bus)).join(" and ")}`;
}

function describeUpdate(model: Model, element: Element, update: Attributes): string {
  if (isSensor(element)) return update.status ? "Restored" : "Excluded";
  const givenKeys = getStatusKeys(element).filter((key) => Number.isFinite(update[key]));
  const parts =
    givenKeys.length === element.buses.length
      ? [
          describeStatuses(
            model,
            element,
            givenKeys.map((key) => update[key]),
          ),
        ]
      : givenKeys.map((key) => `${describeStatus(update[key])} (${key})`);
  if (Number.isFinite(update.tap_pos)) parts.push(`Tap ${update.tap_pos}`);
  return parts.join(", ");
}

const isTap = ({ terminals }: SwitchDoubt) => terminals.length === 0;

/** Returns a value of the doubted point in words, with its ends unless it sets all. */
function describePointValue(model: Model, element: Element, doubt: SwitchDoubt, value: number): string {
  if (isTap(doubt)) return `tap ${value}`;
  const busNames = doubt.terminals.map((terminal) => getBusName(model, element.buses[terminal - 1]));
  const ends = busNames.length < element.buses.length ? ` at ${busNames.join(" and ")}` : "";
  return describeStatus(value).toLowerCase() + ends;
}

function describeDoubt(model: Model, element: Element, doubt: SwitchDoubt): string {
  const { cause, reported_value } = doubt;
  const state = cause === "overridden" ? "overridden" : `unknown: ${formatLabel(cause).toLowerCase()}`;
  const summary = formatLabel(isTap(doubt) ? `tap ${state}` : state);
  if (reported_value === null) return summary;
  return `${summary}; the device reports ${describePointValue(model, element, doubt, reported_value)}`;
}

function describeRelease(model: Model, element: Element, doubts: SwitchDoubt[]): string {
  const reports = doubts.flatMap((doubt) =>
    doubt.reported_value === null ? [] : describePointValue(model, element, doubt, doubt.reported_value),
  );
  const result =
    reports.length > 0
      ? `The state will be: ${reports.join(", ")}.`
      : "The state stays until the device reports another.";
  return `${RELEASE_EFFECT} ${result}`;
}

/** Returns the logged values of the attributes that are unknown. Entering them makes them known. */
function getUnknownAttributes(element: Element, doubts: SwitchDoubt[]): Attributes {
  const topology = listedTopology.value;
  const listEntries = (doubt: SwitchDoubt) =>
    isTap(doubt)
      ? [["tap_pos", topology.getTapPosition(element)]]
      : doubt.terminals
          .map((terminal) => getStatusKeys(element)[terminal - 1])
          .map((key) => [key, topology.getAttribute(element, key)]);
  return Object.fromEntries(doubts.filter(({ cause }) => cause !== "overridden").flatMap(listEntries));
}

/** The status describes the present, so a paused snapshot has none. */
const listDoubts = (element: Element) =>
  pausedId.value === undefined
    ? switchDoubts.value.filter(
        ({ id, terminals }) => id === element.id && terminals.every((terminal) => terminal <= element.buses.length),
      )
    : [];

function TapControl({ model, element }: { model: Model; element: Element }) {
  const [lowest, highest] = getTapRange(element);
  // An element without a tap changer has a range of NaN.
  if (!(lowest < highest)) return null;
  const position = listedTopology.value.getTapPosition(element);
  const targets = [position - 1, position + 1].filter((target) => target >= lowest && target <= highest);
  return (
    <div class="detail tap">
      Tap {position}
      {targets.map((target) => (
        <ChangeButton
          key={target}
          model={model}
          element={element}
          action={`Set tap ${target}`}
          attributes={{ tap_pos: target }}
          effect={EFFECT}
        />
      ))}
    </div>
  );
}

function SwitchTable({ model, elements, rowCount }: { model: Model; elements: Element[]; rowCount: number }) {
  const topology = listedTopology.value;
  const getStatuses = (element: Element) => getStatusKeys(element).map((key) => topology.getAttribute(element, key));
  const renderName = (element: Element) => (
    <>
      <ElementLink model={model} id={element.id} />
      <div class="detail">{element.buses.map((bus) => getBusName(model, bus)).join(" – ")}</div>
      <TapControl model={model} element={element} />
    </>
  );
  const renderButtons = (element: Element) =>
    [false, true]
      .filter((isClosed) => getStatuses(element).some((status) => Boolean(status) !== isClosed))
      .map((isClosed) => (
        <div key={isClosed}>
          <ChangeButton
            model={model}
            element={element}
            action={isClosed ? "Set closed" : "Set open"}
            attributes={Object.fromEntries(getStatusKeys(element).map((key) => [key, Number(isClosed)]))}
            effect={EFFECT}
          />
        </div>
      ));
  const renderState = (element: Element) => (
    <>
      <div class="wrapped">{describeStatuses(model, element, getStatuses(element))}</div>
      {listDoubts(element).map((doubt) => (
        <div key={doubt.address} class="wrapped error" title={doubt.address}>
          {describeDoubt(model, element, doubt)}
        </div>
      ))}
    </>
  );
  const renderActions = (element: Element) => {
    const doubts = listDoubts(element);
    const unknownAttributes = getUnknownAttributes(element, doubts);
    const subject = { model, element };
    return (
      <>
        {renderButtons(element)}
        {Object.keys(unknownAttributes).length > 0 && (
          <div>
            <ChangeButton
              {...subject}
              action="Keep state"
              attributes={unknownAttributes}
              effect={`The state stays: ${describeUpdate(model, element, unknownAttributes)}. ${EFFECT}`}
            />
          </div>
        )}
        {doubts.some(({ cause }) => cause === "overridden" || cause === "unordered") && (
          <ChangeButton
            {...subject}
            action="Follow device"
            attributes={{}}
            effect={describeRelease(model, element, doubts)}
          />
        )}
      </>
    );
  };
  const columns: Column<Element>[] = [
    { title: "Element", renderCell: renderName },
    { title: "State", isRightAligned: true, renderCell: renderState },
    { title: "", isRightAligned: true, renderCell: renderActions },
  ];
  return <Table rows={elements} columns={columns} getKey={({ id }) => id} initialRowCount={rowCount} hasElementRows />;
}

function EarlierChangesButton({ version }: { version: number }) {
  const [request, setRequest] = useState<Resource<void>>();
  const loadChanges = () => {
    setRequest({});
    void loadWithRetries(
      () => loadChangesFrom(version),
      setRequest,
      () => logStart.peek().version === version,
    );
  };
  if (request) return <Placeholder error={request.error} />;
  return (
    <button type="button" class="link message" onClick={loadChanges}>
      Load earlier changes
    </button>
  );
}

interface ChangeRow {
  change: TopologyChange;
  id: number;
  /** Undefined for a release. */
  update?: Attributes;
  /** The release that a report directly follows. */
  release?: TopologyChange;
}

/** Returns the newest first. */
function listChangeRows(changes: TopologyChange[]): ChangeRow[] {
  const releases = new Map<number, TopologyChange>();
  const listRows = (change: TopologyChange): ChangeRow[] => {
    const updates = Object.values(change.update)
      .flat()
      .map((update) => ({ change, id: update.id, update, release: change.report && releases.get(update.id) }));
    for (const { id } of updates) releases.delete(id);
    for (const id of change.release ?? []) releases.set(id, change);
    return [...updates, ...(change.release ?? []).map((id) => ({ change, id }))];
  };
  return changes.map(listRows).toReversed().flat();
}

function describeChangeRow(model: Model, { id, update, release }: ChangeRow): string {
  if (!update) return "Released to the device";
  const description = describeUpdate(model, model.elements.get(id) as Element, update);
  return release ? `${description}, after the release by ${release.author}` : description;
}

function RecentChanges({ model }: { model: Model }) {
  const { changes } = listedTopology.value;
  const rows = useMemo(() => listChangeRows(changes), [changes]);
  const startVersion = logStart.value.version;
  const hasEarlierChanges = startVersion > model.version;
  const startName = hasEarlierChanges ? `version ${startVersion}` : "the model's activation";
  return (
    <Section title="Recent changes" note={`${formatInteger(rows.length)} since ${startName}`}>
      <Table
        rows={rows}
        getKey={({ change, id }) => `${change.topology_version}/${id}`}
        columns={[
          { title: "Version", renderCell: ({ change }) => change.topology_version },
          {
            title: "From",
            isRightAligned: true,
            renderCell: ({ change }) => (
              <>
                {formatTime(change.effective_snapshot_id)}
                <div class="detail">{formatDay(change.effective_snapshot_id)}</div>
                <div class="detail author" title={change.author}>
                  {change.author}
                </div>
              </>
            ),
          },
          { title: "Element", renderCell: ({ id }) => <ElementLink model={model} id={id} /> },
          {
            title: "Change",
            isRightAligned: true,
            renderCell: (row) => <div class="wrapped">{describeChangeRow(model, row)}</div>,
          },
        ]}
      />
      {hasEarlierChanges && !logStart.value.followsLostChanges && (
        <EarlierChangesButton key={startVersion} version={startVersion} />
      )}
    </Section>
  );
}

export function SwitchingPanel({ model }: { model: Model }) {
  const topology = listedTopology.value;
  const version = logStart.value.version + topology.changes.length;
  const bus = selectedBus.value;
  const openBranches = useMemo(
    () =>
      sort(
        model.branches.filter((branch) => !topology.isInService(branch)),
        ({ id }) => getElementName(model, id),
      ),
    [model, topology],
  );
  const { layout: openRows, pointerHandlers } = useFrozenRows(openBranches);
  const { value: newestVersion, error } = polledVersion.value;
  const isLive = pausedId.value === undefined;
  const doubtfulElements = [...new Set(switchDoubts.value.flatMap(({ id }) => model.elements.get(id) ?? []))];
  if (isLive && newestVersion === undefined) return <Placeholder error={error} />;
  return (
    <>
      <p class={isLive && error ? "message error" : "message"} title={error}>
        {isLive
          ? `States under the ${error ? "last known" : "newest"} topology, version ${version}`
          : `States in the paused snapshot, topology version ${version}. Go live to make a change.`}
      </p>
      {bus !== undefined && (
        <Section title="Switches at the selected bus" note={getBusName(model, bus)}>
          <SwitchTable
            model={model}
            elements={model.elementsByBus[bus].filter((element) => !isSensor(element))}
            rowCount={100}
          />
        </Section>
      )}
      {isLive && doubtfulElements.length > 0 && (
        <Section title="Unknown and overridden states">
          <SwitchTable model={model} elements={doubtfulElements} rowCount={5} />
        </Section>
      )}
      <Section title="Open branches">
        <div {...pointerHandlers}>
          <SwitchTable model={model} elements={openRows} rowCount={5} />
        </div>
      </Section>
      <RecentChanges model={model} />
    </>
  );
}
