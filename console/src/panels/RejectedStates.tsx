import { getJson } from "../api/client";
import type { RejectedState } from "../api/types";
import { formatFixed, formatTapOffset } from "../format";
import { type Column, ElementLink, Section, type SnapshotProps, Table } from "../shell/widgets";
import { useSnapshotResource } from "../state/snapshotResource";

function describeOffset({ attribute, estimated_offset: offset }: RejectedState): string {
  if (attribute === "status") return offset > 0 ? "On, reported off" : "Off, reported on";
  if (attribute === "r1") return `Bad joint, ${formatFixed(offset, 3)} Ω`;
  return formatTapOffset(offset);
}

export function RejectedStates({ model, snapshot }: SnapshotProps) {
  const loadStates = () =>
    getJson<{ rejected_states: RejectedState[] }>(`estimates/${snapshot.snapshot_id}/states?table=rejected_states`);
  const { value, error, ageNote } = useSnapshotResource(loadStates, "", snapshot.snapshot_id);
  const columns: Column<RejectedState>[] = [
    { title: "Element", renderCell: ({ id }) => <ElementLink model={model} id={id} /> },
    { title: "Estimated", renderCell: describeOffset },
    { title: "Residual", isRightAligned: true, renderCell: (row) => `${formatFixed(row.normalized_residual, 1)} σ` },
  ];
  return (
    <Section title="Wrong taps and shunts" note={ageNote}>
      <Table
        rows={value?.rejected_states ?? []}
        columns={columns}
        getKey={({ id }) => id}
        emptyText={error ?? (value ? "No state was rejected." : "Loading…")}
      />
    </Section>
  );
}
