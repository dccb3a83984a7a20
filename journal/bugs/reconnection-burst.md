# A gateway's restart with TLS made an estimate late

At 400,000 buses, three of three kills gave waits of 1,634 to 1,964 ms, although the commits were at 626 to 745 ms. Without TLS nothing was late.

The delay was the replayer's. It keeps one connection per stream, up to 64 per area and gateway, and reopened all of them at once, 500 ms after a snapshot's time. Five areas are 320 handshakes
of 3 ms on its one thread, or 960 ms, and at that size the estimate was still on its way from the other gateway.

| Option | Verdict (reasoned) |
|---|---|
| Start later in the period | No fixed time is idle at every size |
| Open connections only on demand | Moves the same burst into the next snapshot |
| Resume TLS sessions | A constant factor; the burst still grows with the network |
| **Four connections per step, and a pause of four times the step's duration** | Chosen. The pause also grows when several areas share the thread, so handshakes take about a fifth of it |

Test: `ReopensOnlyAFewConnectionsAtATime`.
