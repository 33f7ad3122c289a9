# After a standstill, a validator that had lost its data could never start

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** One of three validators lost its data, which stopped the provider, and was repaired after `trust_for`. The other two consented to resume. The third had no block to
consent to, and asked for a newer network file. No host could export one, so the network stayed down with every key and block at hand.

**Cause.** A consent counted only inside the one node whose newest block it named. The home's checkpoint stayed expired until the provider made a block.

**Fix.** A provider's node that accepts a consent renews the home's checkpoint: the signers of that block, at the time of the consent. Nobody is paid while no block is made,
so they are as liable as when they signed. While the checkpoint rests on the consent, `network export` writes it without asking the provider, which may answer nothing yet, and says so.
Whoever joins believes older sets no more than before: blocks must link to a header of the checkpoint's validators.

That serves a wiped validator, one that got its seat or key after its own last block, a standby and a follower. Consumers' nodes no longer wait for the provider's next block, and a consent no longer lapses
when the node fetches one more old block and restarts. Founders who never made a block consent to the network's id, unless their checkpoint shows a later set.

**Tests.** `TestAHostThatHasConsentedExportsAFileForThoseWhoCannot`, `TestAConsentVouchesForTheSetOfItsOwnBlockAlone` and `TestFoundersWhoNeverMadeABlockCanConsentToTheGenesis`.
In the tester's script the provider and its consumer resumed 3 s after the export.

**Cost.** An operator who consents wrongly now misleads those who join from their file too, and their own commands. Joining always meant trusting the exporter.
Such a file lists the URLs in the exporter's profile, with its own node's, until the joiner's next look.

**Not chosen.** A consent to a block that the node lacks, as was suggested. It needs a second kind of anchor in catching up, and does nothing for followers.
