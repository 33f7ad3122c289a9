# "Safe to stop" came while the leaver held the only copy of the newest blocks

Found by an independent tester (a model), in the area of operators.

## How it showed

A validator with 70% of the power left while the others' nodes of Quill were held. `leave --wait` called Quill safe, and the leaver stopped. The whole
new set was then up, and stuck below a block whose receipt a user held.

## The cause

The supervisor asked only whether its own node had applied the block that hands over. The old set signs that block, so it shows nothing about the new one.

## The fix

A ledger is safe once its newest header was *signed* by a set from after the exit (`process.handedOver`). A quorum of that set has then run the block
before, and written this one. The provider's node, `leave --wait` and the log's line all go by that one test. It reads the header through the public API, so it works with a builder's older program.

## Tests

`TestALeaverIsNotSafeToStopUntilTheNewSetHasSignedABlock`, on real processes. It fails without the fix.

## The cost, and what is left

One block more. A ledger that has ended makes no further block, so it is called safe without this proof, and nodes that began from a snapshot hold no older blocks.
The manual therefore tells a leaver to keep `data/` in those cases.
