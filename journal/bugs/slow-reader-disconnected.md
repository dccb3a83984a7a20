# A steady slow reader was disconnected

Found by black-box testing. A client that read 20 kB every second lost its connection after 4 MB, as if it had read nothing for 30 s.

The timeout restarted only when a write completed. Linux reports a full socket as writable after a third of its buffer has drained, which
took over 30 s. The server now polls the socket's unsent bytes (`SIOCOUTQ`) 30 times per timeout, and any change restarts it.

`TCP_NOTSENT_LOWAT` was the alternative. It only moves the limit, to about 9 kB/s with TLS writes of 256 KiB, and adds wakeups to every large
response. The polls cost one system call per second for each connection whose response is blocked. The client's kernel still decides when
it opens its window, so a reader of a few bytes per second looks idle.

Test: `HttpTest.KeepsConnectionOfSteadySlowReader`.
