# A mistyped label made a substitute count as measured

**Found by** black-box testing. A frame with `"gridse": {"Pseudo": [7]}`, or with an array or a string there, got 202, and the reading was published as `measured`.

**Cause.** The parser looked up `held` and `pseudo`, and read nothing else. So it also ignored the second of two equal keys.

**Fix.** It requires an object, reads each member, and refuses an unknown key, as the network's parser does. `--updates` shares it.

**Cost.** A source with its own keys under `gridse` must move them. The changelog has that step.

**Test.** `FrameTest.RejectsLabelsThatItWouldNotRead`.
