# `rotate token --revoke-old` removed the token of another role

Found by black-box testing. A viewer's and an ingest token had the same name. The rotation gave only the first a new secret, and
`--revoke-old` removed every other secret of that name, so frames got 401.

The command takes all secrets of a name for generations of one token. Both steps now refuse a name with several roles, and change nothing.
A new secret per role was not built: the command prints exactly one, and scripts capture it. Refusing such a configuration when it is loaded
would stop clusters that run today.

Test: `test_rotation_refuses_a_name_with_two_roles` in `tests/system/cluster/test_token_reload.py`.
