# No alert fired if the sources stayed away after an outage

An independent tester (operations-10) stopped a cluster and its sources for 70 s. The cluster returned ready, but skips nothing after a long outage until a frame confirms the time.
`GridseNotPublishing` needed skips or unreadiness. It now also fires if a gateway has been scraped for two minutes.

Test: the case of a long outage in `packaging/prometheus/alerts_test.yml`.
