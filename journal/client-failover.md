# How clients follow the cluster

## Problem

A consumer must see every snapshot once and in order, across a gateway's failure and its own restart. A paused gateway
is the hard case, because it accepts connections and never answers.

## Options

**Two event streams, dropping the IDs already seen.** This was the plan, and it was dropped while being written. Two
streams opened without a cursor start at different heads, so "newer than the last ID" admits a gap when the earlier one
stalls. Each also needs a thread, a bounded queue and a shutdown path, and events carry values only as JSON. Reading a
cached 40,000-bus estimate into a DataFrame takes 217 ms from JSON (maximum of 9: 712) and 15 ms from binary columns (24),
at a load average near 100 on 32 cores.

**A long poll for the next estimate on both gateways.** It has the fewest round trips, and `get_outcome(wait_s=)` does
it. For a subscription it transfers each estimate twice, and a 404 does not distinguish an undecided snapshot from an
unknown bus.

**A long poll for the end of the log, then a hedged read.** Chosen. The client's whole state is one integer. It costs one
more round trip and an etcd barrier per snapshot, which all waiting clients of a gateway share, and 200 ms once when the
preferred gateway pauses.

A subscription that resumes behind the retention yields `Expired` for each lost estimate. Starting at the oldest retained
snapshot instead would hide the gap.

## Exporting a case

The stores hold per-unit readings, not the frames, so `gridse export --snapshot` inverts the conversion. For a current
sensor that means recovering the magnitude and angle sigmas from two rectangular variances, by fixed-point iteration. Eight
iterations left a relative error of 4e-7 for a current below its own sigma at 45 degrees, so it runs 32.
`gridse estimate` on an exported demo snapshot, after nine switching operations, is within 5e-7 pu of the published
voltages.
