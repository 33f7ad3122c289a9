# A clock warning made a leaver safe to stop before anyone held its closing

Found by an independent tester (a model), who was testing halts and the operator's tools.

**How it showed.** A leaver's clock was 0.5 s off, within the allowance, and the other nodes of an ended ledger were frozen over its retirement. `leave --wait` exited 0, and the status said "WRONG CLOCK: ..., safe to stop".

**Cause.** The supervisor does not wait for the closing of a node that has a problem, since it may never close. But a status names warnings in the same field. The same check decides how long an old signing key is kept for a closing.

**Fix.** It waits in spite of a wrong clock, late votes or a stuck query, none of which keeps a node from closing. It knows them by their text, as it does incompatible peers.

**Test.** `TestAWarningDoesNotExcuseALeaverFromItsClosing` failed before the fix. The tester's script passes.

**Not changed.** A node with any other problem is still not waited for. That includes one whose peers are incompatible, which may never be able to hand its closing on.
