# The network model per conductor

A balanced reduction of the IEEE 8500-node feeder showed a minimum of 0.970 pu for a true 0.912. Only 649 of its 4,876 buses have three phases,
and power-grid-model (PGM) cannot describe the others.

## Where the data goes

| Option (reasoned; only the last was built) | Verdict |
|---|---|
| New components for single-phase lines, regulators and so on | Each needs its own topology changes, point map rows, activation rules and outputs, and a stored enumeration grows |
| One component that holds an admittance matrix | It has no tap or rating, and rounded admittances cancel. Kept as the fallback, in `generic_branch` |
| **PGM's components, and a wiring by element ID** | Statuses, taps, sensors and IDs work unchanged. `Network` holds the wirings behind an opaque table, so few files depend on their members |

A tap or switch per phase is an element per phase. A center tap is a three-winding transformer with two sides at one node, which needs no new parameter.
PGM's star conversion of the magnitudes of `uk` cannot be used for it: for a usual service transformer it gives 2.87% where the complex one gives 2.72%.
A wired transformer has its magnetizing branch on the second side, as in OpenDSS; PGM's halves would differ by about 5e-5 pu (reasoned).

## The branch model

The plan was the hybrid two-port `V_child = T V_parent + Z J`. It depends on which end is the parent, and behind a delta coil `T` needs a pseudo-inverse with a threshold.
`ConductorModel` keeps the form before that step: `A V = Z J`, `I = Aᴴ J + Y V`. A row of `A` is a drop equation for a QR estimator as it stands, and the power flow uses `Aᴴ Z⁻¹ A + Y`.
For wires and grounded coils `A = [T, -1]` up to a scale. A tree smoother still has to combine the parallel elements between two buses, and has no function for that yet.

## The power flow

The generator's fixed-point iteration on a factorized admittance matrix became `power_flow::Solver`. Five datasets, with four regions, extreme loading and harsh conditions among them, have the bytes of 0.3.0.
That needed the loads of a node to be summed before the division by its voltage, and a frozen reading to keep the sign of its zero.

| Problem | Choice |
|---|---|
| An ungrounded star point has no reference | Per phase, the matrix includes each load's rated admittance. A generator's is positive, unless it is an impedance |
| A link of 1e8 pu leaves a rounding error of 1e-8 pu, which is the size of an ungrounded island's stray admittance | Links merge their conductors. Their currents come from a Laplacian afterwards |
| The voltages to ground of such an island may not reach the tolerance of 1e-11 | A step below 1e-7 is accepted after ten iterations without progress |
| An open conductor | It is a variable of its own, so no pseudo-inverse is needed. A zero pivot grounds it |
| Constant powers behind an open phase have no solution | A leg that no source reaches is an impedance. A coil passes supply only with both ends energized; joining all conductors of a core would let a neutral energize a dead phase |

Per phase it equals PGM to 1e-7 pu for all 25 pairs of winding types. PGM itself stalled at 5e-10 on that network, so the test asks it for 1e-8.
The generality costs the generator CPU time. In single runs on a loaded host, 21 snapshots of the preset took 4.0 s instead of 3.4 s. With a switching event in each they took 5.6 s instead of 3.6 s,
because a change now rebuilds the whole circuit and its elimination order.

## What remains

- The cluster. The [estimator](per-phase-estimator.md) runs per phase only offline.
- No controls, and no change of single poles at run time.
- The unbalanced preset draws phases at random, which gives one LV street 0.77 pu. A utility would rotate them.
