# After a restart, the scrub left earlier blobs unread for ten minutes

Found by the simulator: 8 of 6,000 seeds of mode `single` from seed 20,000 had a corrupt copy 30 s after the last fault, such as seed 21049. The same seeds pass on 0.2.0.

The scrub had just learned to resume at its stored position. It took the end of that partial pass for the end of a whole one, and paused for ten minutes. Before, every restart read everything.
Now a whole pass follows a resumed one at once, which costs one pause per restart. Giving the simulator more time was not an option, since 0.2.0 kept its limit.

Test: `IntegrityTest.ScrubResumesAfterARestart` now allows one minute instead of eleven.
