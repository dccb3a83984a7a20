// The voltages along a feeder, each with the one that supplies it. Per phase, a path stays on one conductor.

import { least } from "d3-array";
import type { PhaseTable } from "../api/types";
import type { Forest, TreeNode } from "./forest";
import type { Network } from "./network";
import { getRowVoltage, getVoltage, listPhaseRows, type Voltage } from "./phases";
import { hasVoltage, type Snapshot } from "./snapshot";

export interface ProfilePoint extends Voltage {
  node: TreeNode;
  parent?: ProfilePoint;
  /** The phase at the feeder's head that supplies this one. */
  headPhase?: number;
  /** In the table of phases. */
  row: number;
}

/** The phases beyond a transformer with fewer than three have numbers of their own, so only their angles relate them. */
function findSupplyingPoint(phases: PhaseTable, row: number, candidates: ProfilePoint[], isRenumbered: boolean) {
  const samePhase = candidates.find(({ phase }) => phase === phases.phase[row]);
  if (samePhase && !isRenumbered) return samePhase;
  // The legs of a center tap are opposite to each other.
  const getDistance = (point: ProfilePoint) => Math.abs(Math.sin(phases.u_angle[row] - phases.u_angle[point.row]));
  return least(candidates, getDistance) ?? samePhase ?? candidates[0];
}

/** Returns the points of each bus of `forest`: one, or one for each phase. A point without a value has NaN. */
export function buildProfile(network: Network, snapshot: Snapshot, forest: Forest): Map<number, ProfilePoint[]> {
  const { buses, phases } = snapshot;
  const points = new Map<number, ProfilePoint[]>();
  const getRatedVoltage = ({ bus }: TreeNode) => network.buses[bus].attributes.u_rated;
  for (const [bus, node] of forest) {
    const candidates = (node.parent && points.get(node.parent.bus)) ?? [];
    if (!phases) {
      const voltage = hasVoltage(snapshot, bus)
        ? getVoltage(snapshot, bus)
        : { magnitude: Number.NaN, sigma: Number.NaN };
      points.set(bus, [{ ...voltage, node, parent: candidates[0], row: -1 }]);
      continue;
    }
    const rows = listPhaseRows(phases, buses.id[bus]);
    const isRenumbered = rows.length < 3 && getRatedVoltage(node.parent ?? node) !== getRatedVoltage(node);
    const makePoint = (row: number): ProfilePoint => {
      const parent = findSupplyingPoint(phases, row, candidates, isRenumbered);
      const headPhase = parent?.headPhase ?? phases.phase[row];
      return { ...getRowVoltage(buses, phases, bus, row), node, parent, headPhase, row };
    };
    points.set(bus, rows.map(makePoint));
  }
  return points;
}
