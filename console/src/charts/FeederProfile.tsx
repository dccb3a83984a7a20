import { max, range } from "d3-array";
import { formatCount } from "../format";
import { buildFeederForest } from "../grid/forest";
import { getFeederName } from "../grid/network";
import { formatPhase } from "../grid/phases";
import { buildProfile, type ProfilePoint } from "../grid/profile";
import { getCondition, getFeederId, isInferred, type Qualifier } from "../grid/snapshot";
import { type BusProps, ConditionSymbol, Section } from "../shell/widgets";
import { displayedTopology, getSelectedPhase } from "../state/selection";
import { BandChart } from "./BandChart";

/** The voltages from the feeder's head to `bus`, in front of the feeder's other branches on that phase. */
export function FeederProfile({ model, snapshot, bus }: BusProps) {
  const feederId = getFeederId(snapshot, bus);
  const members = model.supplyOrder.filter((member) => getFeederId(snapshot, member) === feederId);
  const forest = buildFeederForest(model, displayedTopology.value, feederId, new Set(members));
  const profile = buildProfile(model, snapshot, forest);
  const phase = getSelectedPhase(snapshot, bus);
  const path: ProfilePoint[] = [];
  for (let point = profile.get(bus)?.find((entry) => entry.phase === phase); point; point = point.parent)
    path.unshift(point);

  const headPhase = path[0]?.phase;
  const backgroundLines = [...profile.values()]
    .flat()
    .filter((point) => point.headPhase === headPhase)
    .map((point) => [point.parent ?? point, point].map((end): [number, number] => [end.node.depth, end.magnitude]))
    .filter((line) => line.flat().every(Number.isFinite));
  const conditions = new Set<Qualifier>(members.flatMap((member) => getCondition(snapshot, member) ?? []));
  if (path.some(({ node }) => isInferred(snapshot, node.bus))) conditions.add("inferred");
  const note = (
    <>
      {[...conditions].map((condition) => (
        <ConditionSymbol key={condition} condition={condition} />
      ))}
      <span>
        {getFeederName(model, feederId)} · {formatCount(members.length, "bus", "buses")}
      </span>
      {headPhase && <span>Phase {formatPhase(headPhase, path[0].isBetweenPhases)} at the head</span>}
    </>
  );
  return (
    <Section title="Feeder profile" note={note}>
      <BandChart
        xLabel="Branches from head"
        x={range((max(forest.values(), ({ depth }) => depth) || 1) + 1)}
        voltages={path.map(({ magnitude }) => magnitude)}
        sigmas={path.map(({ sigma }) => sigma)}
        backgroundLines={backgroundLines}
      />
    </Section>
  );
}
