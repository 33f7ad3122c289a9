# A second rotation behind a cut raised a false alarm

Seen once by an independent tester (a model), in the area of the core, and then repeated on real processes.

**How it showed.** A host was cut off from its peers, and its operator rotated the key a second time. The command added the key and failed, and the log said `A SIGNING KEY IS NOT ON THE DISK` of a key that no ledger needed. Its advice would have moved the published key aside.

**Cause.** The supervisor lets go of an old key only when its own node of the provider shows it to be spent. The command had read the provider elsewhere.

**Fix.** `rotate-key` already checks that every ledger has done with the key that it pushes out. It now tells the supervisor so, before it adds the new one.

**Test.** `TestASecondRotationBehindACutRaisesNoAlarmOverTheFirstKey` failed without the fix.
