# With a store down, an activation held up switching

Recorded by the project as K41: up to 2.3 s. The topology writer has one step in flight, and storing an activation's plans was one, with all their hints.

While a store cannot write, changes now overtake that write. If one does, the activation is planned again, and only the blobs that are new are stored. That second
write does hold the changes, or a chattering contact could postpone the activation for ever. With all stores up, the write is shorter than planning twice, and stays one step.

Cost: an overtaken activation is planned twice. One whose hints take over 30 s still gets 503.

Test: `FailedStoresTest.SwitchingDoesNotWaitForTheHintsOfAnActivation`.
