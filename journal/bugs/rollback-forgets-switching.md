# A second model rollback closed an opened line

**Found by** black-box testing.

**How it showed.** Activate a model that adds a line, open the line, roll back twice: the isolated bus was `estimated` again.

**Cause.** An activation took states only from the active model. An element that this model lacked took the file's.

**Fix.** For a rollback, the gateway reads the last version of each earlier model, newest first, until it has seen every element of the restored one. The request carries
the states that differ from the file, and the coordinator applies them to the elements that the active model lacks. The dry run shows them in `retained_states`.

| Option | Verdict |
|---|---|
| Use the last version of the restored model | Wrong if a later model had the element too, and it was switched then. The test does this |
| Store the states of removed elements in each activation | No help for the activations of 0.2.0. A wrong file would store most of the network for ever, and a new element with a reused ID would inherit a state |
| **Derive them from the log** | Chosen. No format change |

An uploaded file is unchanged: its new elements take the file's states, as documented.

**Test.** `ModelsTest.RollbackRestoresTheLastStateOfAnElementThatReturns`.

**Cost.** A rollback parses the networks that it searches, before the activation and again for its response. Not measured.
