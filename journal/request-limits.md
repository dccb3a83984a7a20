# Limits on HTTP requests

## The problem

The gateway limited each request, but not their sum. Reading the code showed five ways in which a client with a viewer
token could stop frames from being processed. None had been observed in a run.

| Request pattern | Effect before |
|---|---|
| 8,192 event streams or long polls | No connection could be evicted, so a source could not connect. Its idle connections were evicted first |
| Bodies on any route, `GET` included | 64 MiB for each of 8,192 connections. The 1 MiB of a topology change was checked after buffering |
| Different large responses that nobody reads | Each stayed in memory for 30 s, outside the limit of the body cache |
| Reads of many different old snapshots | All shards of all of them were loaded at once |
| A long poll followed by a disconnection, repeatedly | The waiting request stayed for 60 s and no longer counted as a connection |

## What a quota applies to

| Option | Verdict |
|---|---|
| The client's address | Not built. A control room behind one proxy has one address |
| The token | Not built. 1,000 readers may share a token, and the demo's source and readers share the admin token. Many tokens would also multiply the total |
| **The role that the route requires** | Chosen. The total is bounded, and no read counts against frames or switching |

The cost is that readers are not protected from each other. A reader that polls without a pause causes 429 for other
polls and for new subscriptions, although not for open ones.

## Details

- A 429 costs about as much as a cached read, so it does not relieve the main thread of a client that retries at once.
  Closing the connection would add a TLS handshake to each retry. The connection stays open instead, and its next request
  waits for one second.
- Request buffers count the bytes received. Reserving `Content-Length` would let four stalled requests block all frames,
  and a chunked request declares no length. At the limit the largest body is refused, so ordinary frames still pass.
- Response buffers count a shared body once. Otherwise 1,000 readers of one estimate would look like gigabytes.
- A request keeps its share of the quota until its handler ends, even if the client has disconnected.

## Slow uploads

A request had 5 s from its first byte to its last. Over 10 Mbit/s, the preset's 12.5 MB model got 408 after 6.3 MB.

| Option | Verdict |
|---|---|
| A timeout proportional to `Content-Length` | Not built. A stalled upload of 1 GiB would hold its buffer for days, and a chunked one has no length |
| A timeout since the last byte | Not built. One byte every 4 s would hold a connection for ever |
| **Each byte extends the deadline by 1/4,000 s, to at most 5 s from now** | Chosen. One rule bounds both the pauses and the rate. The same upload succeeds in 11.4 s |

## Compressed bodies

A gzip body is decompressed as it arrives, so the route's limit and the buffer limit count the decompressed bytes, and
decompression stops at the limit. Decompressing a complete body on a task thread would have needed an accounting of its own.
Unknown values of `Content-Encoding`, such as `utf-8`, are ignored as before; only known compressions other than gzip get 415.

## Reads of old estimates

The quotas did not bound this pattern. With 4,000 requests for different, nearly whole old estimates whose responses nobody
read, a gateway grew from 161 to 1,172 MB, and 14 of the next 15 live estimates reached their reader late or never. Such
reads now run four at a time on the thread for bulk reads. The gateway then grew from 125 to 294 MB, and only the first
of 15 estimates was late, at 1,850 ms. Both runs had a load average of 40 to 50 on 32 cores.

The limits are constants. The way to serve more readers is another gateway.

## The rules in 0.4.0

The token, the role, the quota and `Content-Length` are checked before the body is read. Waiting reads are served by token name in turn. These limits are beside those of the manual:

| Quantity | Limit | Beyond it |
|---|---|---|
| Concurrent topology changes, including those of telemetry; acknowledgements, or writes of alarm settings; histories; audits; reads of weights | 2,048 with 64 MB; 128; 32; 1; 1 | 429. Beyond the 128 and the 32, each token name can still have one request |
| Uncached reads of estimates at least 6 s older than the newest outcome; of newer ones, except all voltages of the network or of an area | 4; 16 at a time | They wait |
| Reads of networks; of anything else under `/v1/topology`; of each other resource without parameters | 1; 16; 3 at a time | They wait, and get 429 after 20 s |
| Memory for downloading or planning a network; an audit or weights; an activation | 8 times the network file; 16 times; 8 times both files | 503 if the gateway's machine or control group has less available, after what running requests need |
