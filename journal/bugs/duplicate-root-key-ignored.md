# A repeated root key was ignored

**Found by** black-box testing. A network with a second key `gridse` was valid, and that key's `frequency_hz` had no effect. Updates and frames lost their labels likewise.

**Cause.** The lookup returns the first member with a name. Only elements and components were checked for repetitions.

**Fix.** Files, activations and frames are refused if they repeat a root key that has a meaning. Stored models are not checked, so they still open and can be rolled back to.

**Cost.** `up`, `init` and an activation parse the JSON once more. A file that was accepted needs an edit, which the changelog names.

**Test.** `test_duplicate_root_key_is_refused` fails without the fix.

The same test saw that a frame's sensor with a `status` of 0 is used. That stays: the manual says that a frame does not set it, and a refusal would stop sources that send it.
