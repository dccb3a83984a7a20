# When the console says "Live"

## The problem

Release 0.1.0 restarted a timer of 1.85 periods whenever a newer outcome had been loaded. It compared no clocks, so that a
wrong clock in the browser was harmless. The wrong guess was that an outcome which has just arrived is new. After a reload
with both coordinators paused, a 25 s old snapshot was "Live". On a slow link, every snapshot was.

## The clock

| Option | Assessment |
|---|---|
| The browser's clock | Not built. A control-room PC can be minutes off |
| The `Date` header | Not built. It has a resolution of 1 s, and a proxy writes its own |
| An age in each response | Not built. An estimate has the same bytes for ever, and the download time would be missing |
| **The cluster's time from `GET /v1/session`, every 2 s** | Chosen |

A reply bounds the offset between the two clocks by the times of sending and arrival, as in [cluster-time.md](cluster-time.md).
The offset changes only when a reply contradicts it, so one that waited behind a download changes nothing. It then takes the
upper bound, which can only make a snapshot seem older. The base is `Date.now()`, because `performance.now()` can stop while
a laptop sleeps.

The age limit is one period, plus the commit cutoff, plus 300 ms for loading. At the default period that is the old 3.7 s.
The gateway states it, since the cutoffs do not scale linearly with the period.

## Failover

| Option | Assessment |
|---|---|
| Navigate to another gateway | Not built. It downloads the 12 MB network again, loses the view, and puts the token into the browser's history |
| Switch after a timeout | Not built. A timeout short enough to stay live would abort the downloads of a slow link |
| **Hedge each request, and keep the gateway whose headers arrive first** | Chosen. Only one body is downloaded |

An event stream cannot be hedged like a request, so the console now uses the long poll of `/v1/snapshots`, as the Python
client does. That also removed the stream parser. An open connection proved nothing anyway: a gateway serves the stream while
both coordinators are paused.

The page may connect to two more origins, and gateways answer cross-origin requests from each other's pages only. Behind a
proxy or a tunnel, `http://127.0.0.1:7401` would be a port of the operator's own PC. So the console fails over only if its own
address is in the gateways' list.

That check alone leaked the token: a tunnel with the same port number passes it, and a local server with permissive CORS on the
next port received the hedged requests. Refusing loopback addresses would have removed failover from `gridse up`. Instead, each
hedged request first compares the cluster ID without the token, at the cost of one round trip. The result is not cached, because
another process can take over a port.

Only the first selection of an attempt counts. An attempt aborted while it read a 4xx body used to report a refusal, select
itself, and abort the winner's download.

## Measurements

The 40,000-bus demo in Chromium, whose own throttling limited the link and added 30 ms. The mode and the displayed snapshot's
age were sampled every 100 ms, for 25 s per link rate. One run of each version, on 32 cores at a load average of 80.

| Case | 0.1.0 | Now |
|---|---|---|
| Unlimited | Live, age up to 2.6 s | Live, up to 2.3 s |
| 20 Mbit/s | Live, up to 4.1 s | Live, up to 3.7 s |
| 4 Mbit/s | **Live**, 3.9 to 8.6 s | Delayed, 4.2 to 8.2 s |
| 2 Mbit/s | **Live** in 59% of the samples, at 6.7 to 10.4 s; else Service lost | Delayed, 6.8 to 12.7 s |
| Its gateway paused for 11 s | Service lost, both times | Live in every sample of three pauses, up to 2.8 s |
| Behind a default nginx | Service lost | Live |

At 20 Mbit/s a snapshot takes 0.6 s. The rest of that maximum is probably the wait for an older snapshot that was loading for
the timeline. A gateway that stops in the middle of a body is left only after 10 s, during which the mode is Delayed.
