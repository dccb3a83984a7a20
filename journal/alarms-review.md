# An independent review of the alarms per phase and of the TLS path

All runs used real processes, on the preset at `--scale 0.03` per phase under field conditions, and at `--scale 0.2` with TLS.

| Attempt | Result |
|---|---|
| Count each phase's violations beyond 4 σ in the estimate | The alarms of that phase had at least as many |
| Kill both gateways in turn | Every alarm kept its ID, phase and acknowledgement |
| Lose 90% of the readings for longer than the retention | No undervoltage or unbalance alarm was lost |
| Five invalid limits of the unbalance | Refused, with the setting's name |
| **Activate a balanced model on a per-phase cluster, and the reverse** | **21 and 1 alarms of the earlier mode stayed active with `data_missing`, even under limits of 0.7 and 1.3 pu** |
| TLS: writes of 1 to 7 bytes, version 1.2, five pipelined responses of 2.6 MB into a 4 kB window, 30 resets, a chunked upload | Every body was intact, and 30 of 30 snapshots were hits |
| Read ten estimates from both gateways, and one again after it had left memory | The same bytes |

The response window was not reached, since it needs a saturated core.

`VoltmeterThatTheViolationContradictedDoesNotClear` had become weaker: its alarm stayed active without kept causes too, so it passed without that mechanism.
Both findings were fixed, with tests.
