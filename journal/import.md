# Importing OpenDSS, CIM100 and pandapower

No utility format could be read, and a converter that numbered elements in sequence moved switch states to other lines after an edit.

## OpenDSS

Lines, capacitors and reactors come from their primitive matrices, which covers geometries, units and earth models without a case for any. Transformers come from
their nameplates, to keep their taps. The engine has no matrix for a disabled element, so the import reads the solved state first, and then closes everything.

OpenDSS has eight load models, with voltage ranges. Copying them would burden the power flow with what an estimator never uses. So each leg gets the nearest of PGM's three types, and the power
that reproduces the solved current. For these loads the agreement holds by construction, and only at that state; the branches are checked independently.
A test changes a tap, a tie and a capacitor after the import, with loads that map exactly, and still agrees to 1e-5 pu.

| Finding | Error before, pu | After |
|---|---|---|
| `ppm_antifloat=0` on regulators was replaced by the default of 1e-6. I first blamed OpenDSS's tolerance, but its taps were equal from 1e-4 to 1e-10 | 4.4e-6 on IEEE 8500 | 8e-7 |
| An autotransformer's first terminal has conductors at the second bus, so pins must come from `NodeRef` | 1.0 | Below 1e-5 |
| A coil between two phases that is declared as wye has a stray admittance at its "neutral" too. On a three-wire delta feeder that shifts the voltages to ground | 7.9e-5 | 1.3e-6 |
| On an ungrounded island, `calcvoltagebases` gave 4.8 kV buses a base of 69 kV, which also shrank the tests' per-unit errors | | The line-to-line voltage selects the base |
| The five disabled ties of IEEE 8500 end at phases that their buses lack, and added dead conductors | | They are dropped and listed |

The remaining 8e-7 is not explained. That feeder has the smallest impedances, so I suspect rounding in OpenDSS's matrix.

| 4,802 and 48,011 buses, CPU s | Small | Large |
|---|---|---|
| First version | 4.7 | 83 |
| Elements by index, no duplicate search, no garbage collection | 3.4 | 28 |

Each by itself, at 28,807 buses: the search of an element by name took 12 s under the profiler, and the engine's search for duplicates 5.5 of the 6.3 s of compilation. Both are quadratic.
`AllowDuplicates` can be set only once the circuit exists, so the master file runs in two blocks. If that fails or finds a duplicate, the file runs again unchanged. All times are single runs on a loaded host.

## CIM100

A direct conversion would repeat OpenDSS's line constants and have no reference to compare with, so the model becomes a script of numbers with generated names. That comparison cannot find a translation error.
Round trips through OpenDSS's own exporter can. They differ by 4e-5 pu on IEEE 13 and 123, 9e-4 on P4U and 2e-3 on IEEE 8500. Comparing all attributes showed what the export loses: switch impedances, and loads' rated voltages.
It also writes `bch` 1e9 times too small and `b0ch` twice, and it aborted on Ckt5. It exports an ungrounded wye capacitor as grounded, and every leading transformer as lagging. One round trip with concentric-neutral and tape-shield cables differed by 7e-6 pu.

Against their OpenDSS twins, CIMHub's ACEP_PSIL differs by 2e-9 pu and IEEE123 by 4e-5 pu. Its IEEE13 has other data, among them a neutral reactor, and differs by 0.03 pu, or 0.002 without that reactor.

## pandapower

power-grid-model-io needed these corrections around it: an absent `vector_group`, `tan1` left uninitialized without capacitance, scaling applied twice to voltage-dependent loads, two switches at one end, absent tap limits
(0.064 pu on case14), and taps that pandapower 3 ignores without a `tap_changer_type`, as in SimBench.

## IDs

A table of earlier IDs would make the result depend on a file that users lose. A hash of the name needs no state; its rare collisions are resolved in the order of the names.
