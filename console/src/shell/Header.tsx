import { formatDate, formatLabel, formatTime } from "../format";
import { displayedSnapshot, displayMode } from "../state/selection";
import { account, endSession, type Model } from "../state/session";
import { Search } from "./Search";

export function Brand() {
  return (
    <h1>
      <img src="console/icon.svg" alt="" />
      gridse
    </h1>
  );
}

export function Header({ model }: { model: Model }) {
  const { name, role } = account.value;
  const snapshot = displayedSnapshot.value;
  return (
    <header class="header">
      <Brand />
      <Search model={model} />
      {snapshot && (
        <>
          <span class="muted">Topology version {snapshot.topology_version}</span>
          <span class="muted">{formatDate(snapshot.snapshot_id)}</span>
          <time dateTime={new Date(snapshot.snapshot_id).toISOString()} title={`Snapshot ${snapshot.snapshot_id}`}>
            {formatTime(snapshot.snapshot_id)}
          </time>
        </>
      )}
      <output class="mode" aria-label="Display mode">
        {formatLabel(displayMode.value)}
      </output>
      <span class="muted account">{name === role ? name : `${name} (${role})`}</span>
      <button type="button" onClick={endSession}>
        Sign out
      </button>
    </header>
  );
}
