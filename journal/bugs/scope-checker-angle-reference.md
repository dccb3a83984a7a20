# The scope checker rejected correct angles of a section supplied from another area

After a load transfer, `observe` reported errors of up to 2.9 rad at five buses. The published angles were within 0.001 rad of the truth.

A section that is transferred across areas stays in its own area, and so in the scope. The local solve replaces the rest of the network with a source. This
section had no phasor, so the solve took that source as the angle reference, at 0 rad, while the published angles followed the phasors outside the scope.

The checker now compares such a subnetwork's angles relative to that source's node, with the same limits. The solve with fixed border voltages is unchanged.
A real source that is the local angle reference is still compared absolutely.

Test: `test_section_without_phasor_supplied_from_outside_scope`, which also plants an error of 0.01 rad.
