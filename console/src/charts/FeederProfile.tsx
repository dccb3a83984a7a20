import { max, range } from "d3-array";
import { formatCount } from "../format";
import { buildFeederForest, type TreeNode } from "../grid/forest";
import { getFeederName } from "../grid/network";
import { getVoltage } from "../grid/phases";
import { getCondition, getFeederId, hasVoltage, isInferred, type Qualifier } from "../grid/snapshot";
import { type BusProps, ConditionSymbol, Section } from "../shell/widgets";
import { displayedTopology } from "../state/selection";
import { BandChart } from "./BandChart";

/** The voltages from the feeder's head to `bus`, in front of the feeder's other branches. */
export function FeederProfile({ model, snapshot, bus }: BusProps) {
  const feederId = getFeederId(snapshot, bus);
  const members = model.supplyOrder.filter((member) => getFeederId(snapshot, member) === feederId);
  const forest = buildFeederForest(model, displayedTopology.value, feederId, new Set(members));
  const nodes = [...forest.values()];
  const path: TreeNode[] = [];
  for (let node = forest.get(bus); node; node = node.parent) path.unshift(node);

  const getMagnitude = ({ bus: member }: TreeNode) =>
    hasVoltage(snapshot, member) ? snapshot.extremes.worst.magnitudes[member] : Number.NaN;
  const backgroundLines = nodes
    .map((node) => [node.parent ?? node, node].map((end): [number, number] => [end.depth, getMagnitude(end)]))
    .filter((line) => line.flat().every(Number.isFinite));
  const conditions = new Set<Qualifier>(members.flatMap((member) => getCondition(snapshot, member) ?? []));
  if (path.some((node) => isInferred(snapshot, node.bus))) conditions.add("inferred");
  const note = (
    <>
      {[...conditions].map((condition) => (
        <ConditionSymbol key={condition} condition={condition} />
      ))}
      <span>
        {getFeederName(model, feederId)} · {formatCount(members.length, "bus", "buses")}
      </span>
      {snapshot.phases && <span>worst phase</span>}
    </>
  );
  return (
    <Section title="Feeder profile" note={note}>
      <BandChart
        xLabel="Branches from head"
        x={range((max(nodes, ({ depth }) => depth) || 1) + 1)}
        voltages={path.map(getMagnitude)}
        sigmas={path.map((node) => getVoltage(snapshot, node.bus).sigma)}
        backgroundLines={backgroundLines}
      />
    </Section>
  );
}
