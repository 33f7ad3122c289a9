# Silent connections cut a host off from its remote signer

Found by an independent tester (a model).

**How it showed.** Strangers kept 600 silent connections to a signer's port, each from its own address. The host's sessions ended 36 times in 30 s, and its validator missed most blocks.

**Cause.** A full listener cuts off the address that holds most places. A host holds one for each ledger, so it outweighed every stranger.

**Fix.** A connection that has proved an allowed ID moves to a second set of places, for which only such connections compete. Taking it out of every budget would let one broken host use up the signer's files.

**Test.** `TestNoCrowdOfAddressesTakesTheAdmittedsPlaces`.

**Cost.** A signer may hold twice as many connections.
