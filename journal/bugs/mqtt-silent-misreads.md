# MQTT values that were misread or lost

The cases are `reported-cases-0.3/mqtt-*` of the reference data. All nine failed with 0.3.0.

## Wrong values

**Arrays of named metrics.** Elements had only indices, so a message without P had Q read as P. A selector, `metrics[name=p]`, maps them
by name. That alone would leave the wrong value as the default, so an index into an element with text in `name`, `id`, `key`, `tag` or
`metric` is now invalid, and the error has the key to use. I rejected remembering the first name at each index, which is state that two
gateways can learn differently. An array of fixed order and one whose omissions have not shown yet give the same messages, so the
first must say `[index=N]`. A name under another member is not recognized; its selector works.

My first version rewrote each sample's named key at every level on the way up, which takes time in depth × samples for one payload. It is now
built once, on the way down.

**Exponents and no-data codes** are the columns `exponent_key` and `no_data_values`. The code is compared with the raw number, also in single
precision, as a float channel sends it. `32767,65535` would have parsed as one number with a decimal comma, so a fraction with a comma may
have two digits at most. A negative exponent divides, because 2347 × 0.1 is not 234.7.

**A decimal comma before an empty last cell.** Empty cells were dropped before the row was measured. They now count, but only in a
comma-separated file: elsewhere they are harmless. A row that omits its last cells still hides an extra one. `1,5` is then the same text as two cells.

## Lost values

| Cause | Fix | Rejected |
|---|---|---|
| A fixed UTC offset | `time_zone`, through cctz; GCC 12 has no zone database. In the repeated hour, a live message takes the instant nearer to its arrival, and a retained one the earlier | ICU, which is far larger and has its own copy of the rules |
| A control byte, Latin-1 or a lone backslash in a string | The existing second parse replaces each by U+FFFD | Removing it, which would turn `"1\x072"` into 12. Decoding all as Latin-1, which breaks UTF-8 keys |
| A trailing NUL | Trimmed | |
| `234.7 V` | Accepted if it is the row's unit | Converting `kW` for a row in `W`: its ratio may do that already |

## libmosquitto 2.0.11

- `mosquitto_connect_async` tries only a name's first address. The blocking call tries all, but waits two minutes for one that drops packets, and
  an activation must be able to end the thread. So the client passes IP addresses in turn. The library would then verify the certificate against the
  address, so it gets a context from `TlsLoader` that verifies and announces the name. OpenSSL does not match an IP address with a
  common name, which the library did, so the callback accepts both forms.
- That context is also loaded once, with a password callback that refuses, so an encrypted key is an error of the files and no prompt.
- A keep-alive timeout had the text "Unknown error".
- The library disconnects on a topic with a control character, and a retained one repeats at each connection. Only a wildcard can match it, so the
  client then subscribes to the mapped topics alone.
