import { useSignalEffect } from "@preact/signals";
import { BusTrend } from "../charts/BusTrend";
import { FeederProfile } from "../charts/FeederProfile";
import { NetworkMap } from "../map/NetworkMap";
import { ChangeDialog } from "../panels/ChangeDialog";
import { SidePanel } from "../panels/SidePanel";
import {
  busesByVoltage,
  displayedSnapshot,
  displayMode,
  getSelectedPhase,
  selectedBus,
  selectedPhase,
} from "../state/selection";
import { type Model, session } from "../state/session";
import { Banner } from "./Banner";
import { BusCard } from "./BusCard";
import { Header } from "./Header";
import { SignIn } from "./SignIn";
import { Summary } from "./Summary";
import { Timeline } from "./Timeline";

function BusDetails({ model }: { model: Model }) {
  const snapshot = displayedSnapshot.value;
  const bus = selectedBus.value;
  return (
    <div class="bus-details">
      {snapshot && bus !== undefined && (
        <>
          <BusCard model={model} snapshot={snapshot} bus={bus} />
          <FeederProfile model={model} snapshot={snapshot} bus={bus} />
          <BusTrend model={model} snapshot={snapshot} bus={bus} />
        </>
      )}
    </div>
  );
}

function Console({ model }: { model: Model }) {
  useSignalEffect(() => {
    selectedBus.value ??= busesByVoltage.value[0];
    const [snapshot, bus] = [displayedSnapshot.value, selectedBus.value];
    if (snapshot && bus !== undefined && selectedPhase.value?.bus !== bus) {
      selectedPhase.value = { bus, phase: getSelectedPhase(snapshot, bus) };
    }
  });
  return (
    <div class="console" data-mode={displayMode.value}>
      <Header model={model} />
      <main>
        <Banner />
        <Summary />
        <NetworkMap model={model} />
        <BusDetails model={model} />
        <SidePanel model={model} />
      </main>
      <Timeline />
    </div>
  );
}

export function App() {
  const state = session.value;
  return state.phase === "ready" ? (
    <>
      <Console key={state.model.version} model={state.model} />
      <ChangeDialog />
    </>
  ) : (
    <SignIn isLoading={state.phase === "loading"} error={state.error} />
  );
}
