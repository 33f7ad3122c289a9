# Eight peers without keys kept a validator from catching up

**Found by.** An independent tester (a model), in the area `engine`.

**How it showed.** Eight links offered the next block, sent nothing and relinked every 450 ms. A validator that was ten blocks behind stayed there until it was banned, with three honest peers linked.

**Cause.** Strangers counted in the mean by which large validators are spared, so every validator was large. One question was open at a time, and a new link had a clean record.

**Fix.** Validators and strangers are two lanes: see [the pace of catching up](../catch-up-pace.md). A validator is asked whatever strangers have been asked. Strangers are asked only if no validator is ready or two have failed, and take turns in which a new link waits longest. Snapshots that no validator offers take turns in the same way, with the manifest of the source whose turn it is. That also ends the stall of a restore by one stranger, which `simulator.md` left open.

**Test.** `TestStrangersWhoOfferBlocksAndSendNoneDelayNothing` requires the very same time as without them. `TestAQuestionToAStrangerDoesNotHoldUpOneToAValidator` and `TestStrangersFalseSnapshotsDoNotHideAnothersTrueOne` failed before too. `TestFalseClaimsDoNotHideTheOnlyPeerThatHasTheBlocks` and `TestSilentValidatorsNearbyDoNotKeepBlocksFromComing` passed before, and guard against the obvious fixes.

**Cost.** A follower no longer prefers a nearby follower to a distant validator. A stranger whose turn it is can still feed a true snapshot slowly; blocks come meanwhile.
