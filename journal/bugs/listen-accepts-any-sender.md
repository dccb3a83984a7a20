# A `listen` address accepted any sender

Found by a review (K47). Whoever reached the port could supply readings and switch states.

The datagram's sender was not looked at.

Only `senders` are accepted, by default the device's address. An unsolicited stream on a public address must list them. Trusting
the first sender would keep old files working, but gives the stream to whoever is first after a restart.

Test: `test_listen_address_accepts_only_the_configured_device`. Cost: such files need one more line. The protocol has no
authentication, so a forged address still passes.
