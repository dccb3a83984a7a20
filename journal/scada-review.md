# An independent review of studies, aggregates and the sign-in proxy

A local cluster of 800 buses under field conditions, at a period of 0.5 s, with a switching in every fifth snapshot and aggregates of 4 s.

| Attempt | Result |
|---|---|
| Kills of each gateway, of both, and of a store; pauses of a gateway for 18 s and 5 s | All 15,200 aggregates equal those computed from the 150 published estimates, on both gateways and in four parts |
| A model that removes a bus | Its aggregates stay readable, and the report is written |
| Invalid ranges, parts, tables and output files | Each is refused with its cause |
| Studies without a change, of an opening, ties, a tap, all sources and loads up to 30 MW | The first equals its estimate to 3e-12 pu. The others were plausible, and were not compared with another power flow |
| Mistyped, unknown and out-of-range members of a study | Refused. One load given twice was accepted, and two messages named the wrong remedy |
| Missing, repeated, long and non-UTF-8 headers of the proxy | Refused, except for repeated groups, which are joined |
| A proxy user named `gridse` | Recorded under the author of the cluster's own versions |
| A request with another `Origin` and no `Sec-Fetch-Site`, as a browser sends over plain HTTP | It changed the topology |

Not tried: per-phase studies and aggregates, the expiry of aggregates, and a real proxy.
