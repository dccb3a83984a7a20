# A restart of the standalone service reverted a longer retention

Found by black-box testing. The service passes `--retention` at every start. After the operator had lengthened the value in `cluster.toml`, the next restart replaced it, and the history expired.

`gridse up` took every occurrence of the option for a new decision. It now keeps the last value in the file `retention_option`, and a repetition of it never shortens the stored one.
Another value applies as before. Refusing to start was rejected, because it would turn a reboot into an outage.

Cost: returning to the repeated value needs an edit of `cluster.toml`, as the log says. 0.2.0 [recorded no option](upgrade-reverts-retention.md).

Test: `test_repeated_option_does_not_shorten_an_edited_retention`.
