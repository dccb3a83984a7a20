// Small components that several views use.

import { type ComponentChildren, Fragment } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { formatInteger, formatLabel, formatPerUnit } from "../format";
import { getElementName } from "../grid/network";
import { type Extreme, formatPhase, getVoltage, hasDeenergizedPhase } from "../grid/phases";
import { getCondition, hasVoltage, isInferred, type Qualifier, type Snapshot } from "../grid/snapshot";
import { focusBuses, revealedElement } from "../state/selection";
import type { Model } from "../state/session";
import { CONDITION_SYMBOLS, HIGH_VOLTAGE_PU, LOW_VOLTAGE_PU } from "../theme";

export interface SnapshotProps {
  model: Model;
  snapshot: Snapshot;
}

export interface BusProps extends SnapshotProps {
  bus: number;
}

export function Section({
  title,
  note,
  children,
}: {
  title: string;
  note?: ComponentChildren;
  children: ComponentChildren;
}) {
  return (
    <section class="section" aria-label={title}>
      <header>
        <h2>{title}</h2>
        <span class="note">{note}</span>
      </header>
      {children}
    </section>
  );
}

export function Placeholder({ error }: { error?: string }) {
  return <p class={error ? "message error" : "message"}>{error ? `Not available: ${error}` : "Loading…"}</p>;
}

/** Omits the empty values. */
export function Properties({ values }: { values: Record<string, string> }) {
  return (
    <dl>
      {Object.entries(values).map(
        ([name, value]) =>
          value && (
            <Fragment key={name}>
              <dt>{name}</dt>
              <dd>{value}</dd>
            </Fragment>
          ),
      )}
    </dl>
  );
}

export function ConditionSymbol({ condition }: { condition: Qualifier }) {
  return (
    <span class={`symbol ${condition}`} role="img" aria-label={condition} title={formatLabel(condition)}>
      {CONDITION_SYMBOLS[condition]}
    </span>
  );
}

export function ConditionLabel({ condition }: { condition: Qualifier }) {
  return (
    <span class="condition">
      <ConditionSymbol condition={condition} /> {formatLabel(condition)}
    </span>
  );
}

/** The per-unit voltage with its qualifiers, or the reason why there is none. */
export function BusVoltage(props: { snapshot: Snapshot; bus: number; unit?: string; extreme?: Extreme }) {
  const { snapshot, bus, unit, extreme } = props;
  const condition = getCondition(snapshot, bus);
  if (condition && !hasVoltage(snapshot, bus)) return <ConditionLabel condition={condition} />;
  const { magnitude: voltage, phase, isBetweenPhases } = getVoltage(snapshot, bus, extreme);
  const level = voltage < LOW_VOLTAGE_PU ? "low" : voltage > HIGH_VOLTAGE_PU ? "high" : "";
  return (
    <span class={`voltage ${level}`}>
      {formatPerUnit(voltage)} {unit && <small>{unit}</small>}{" "}
      {phase && <small title="Phase">{formatPhase(phase, isBetweenPhases)} </small>}
      {isInferred(snapshot, bus) && <ConditionSymbol condition="inferred" />}{" "}
      {condition && <ConditionSymbol condition={condition} />}{" "}
      {hasDeenergizedPhase(snapshot, bus) && <ConditionSymbol condition="deenergized" />}
    </span>
  );
}

/** The element's name, as a button that shows it on the map. */
export function ElementLink({ model, id, extreme }: { model: Model; id: number; extreme?: Extreme }) {
  return (
    <button type="button" class="link" onClick={() => focusBuses(model.elements.get(id)?.buses ?? [], extreme)}>
      {getElementName(model, id)}
    </button>
  );
}

export interface Column<Row> {
  title: string;
  isRightAligned?: boolean;
  renderCell: (row: Row) => ComponentChildren;
}

interface TableProps<Row> {
  rows: Row[];
  columns: Column<Row>[];
  /** Identifies a row across snapshots, so that a reordering cannot redirect a click to another row's button. */
  getKey: (row: Row) => string | number;
  emptyText?: string;
  initialRowCount?: number;
  /** The keys are element IDs, so the table shows the row of `revealedElement`. */
  hasElementRows?: boolean;
}

function scrollToRevealedRow(body: HTMLElement | null): void {
  const row = body?.querySelector("[aria-current]");
  const request = revealedElement.peek();
  if (!row || !request || request.isScrolled) return;
  request.isScrolled = true;
  row.scrollIntoView({ block: "nearest" });
}

export function Table<Row>(props: TableProps<Row>) {
  const { rows, columns, getKey, emptyText = "None", initialRowCount = 8, hasElementRows } = props;
  const [rowCount, setRowCount] = useState(initialRowCount);
  const body = useRef<HTMLTableSectionElement>(null);
  useEffect(() => scrollToRevealedRow(body.current));
  if (rows.length === 0) return <p class="message">{emptyText}</p>;
  const revealedId = hasElementRows ? revealedElement.value?.id : undefined;
  const isRevealed = (row: Row) => getKey(row) === revealedId;
  const visibleRows =
    revealedId === undefined
      ? rows.slice(0, rowCount)
      : rows.filter((row, index) => index < rowCount || isRevealed(row));
  const getClass = (column: Column<Row>) => (column.isRightAligned ? "right-aligned" : undefined);
  return (
    <>
      <table class="table">
        <thead>
          <tr>
            {columns.map((column) => (
              <th key={column.title} class={getClass(column)}>
                {column.title}
              </th>
            ))}
          </tr>
        </thead>
        <tbody ref={body}>
          {visibleRows.map((row) => (
            <tr key={getKey(row)} aria-current={isRevealed(row) || undefined}>
              {columns.map((column) => (
                <td key={column.title} class={getClass(column)}>
                  {column.renderCell(row)}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length > visibleRows.length && (
        <button type="button" class="link message" onClick={() => setRowCount(rowCount + 50)}>
          Show more ({formatInteger(rows.length - visibleRows.length)} remaining)
        </button>
      )}
    </>
  );
}
