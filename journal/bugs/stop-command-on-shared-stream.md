# A gateway's shutdown stopped the other gateway's UDP stream

Found by black-box testing. Each orderly restart cost about 5 s of that source.

Closing always sent the stop command.

It is not sent if the stream goes to `listen` addresses.

Test: `test_ending_client_leaves_a_stream_to_listen_addresses_running`. Cost: such a device keeps sending after the last gateway
has stopped.
