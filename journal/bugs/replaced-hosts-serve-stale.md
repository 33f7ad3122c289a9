# Hosts that had been replaced answered from old state

Found by an independent tester (a model), on real processes.

**How it showed.** Two of four first hosts were suspended, and their standbys went on. On waking they answered for 3 s from a block that was 20 s old. For a validator with over a third of the power, a plain pause was enough.

**Cause.** A node is current if over a third of the power says that it is not behind, since no block is final without some of them. But their standbys can sign. A host counted its own seat as of now, and returned echoes, without asking whether its shift held.

**Fix.** Rule H4. A host's own seat counts as of the sending of the last beat that the signer confirmed. An echo goes back only after a confirmed beat that left later than the echo came. Rule H3 now covers links to followers too, which take a new link's first words for fresh.

**Other options.** Returning echoes for a second after each confirmation would have taken that second out of every node's five.

**Test.** `TestReplacedHostsThatWakeTogetherDoNotVouchForEachOther`.

**Cost and limits.** A host with a remote signer returns an echo up to a beat, 200 ms, later. Reads wait for echoes only while no block is recent. A follower's link costs one question to the signer.
