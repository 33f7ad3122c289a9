# The bound on a stalled height's blocks counted blocks, and not bytes

An independent tester (a model) found it by reading [that bound](stall-grows-empty-blocks.md). It is shown in the engine's harness, and not on the real programs.

**Cause.** A validator keeps 64 blocks of a height, and 64 of 20 MiB pass its journal's limit of 1 GiB, past which it cannot sign. Leaders make empty blocks after eight failures, but a restart forgets that count, and a faulty leader ignores it.

**Fix.** Once the blocks that its signer keeps weigh as much as eight full ones, 160 MiB, a validator makes only empty blocks. It also prepares another's block of transactions only under a lock.
The weight comes from the signer, so it survives a restart. Deliveries are not refused, since a halted ledger needs them, and 64 blocks hold at most 128 MiB of those.
That leaves a node's own choices under half of the journal's limit, which its rewriting at each doubling needs. Blocks that it takes under a lock come on top, and each of those needed a quorum.

The count of failures stays. It also empties the blocks of a leader that has prepared none, which those who refuse depend on.

**Test.** `TestAValidatorThatKeepsEightFullBlocksBacksOnlyEmptyOnes` restarts a validator on such a journal. It fails without the leader's half, and without the voter's.

**Cost.** Such a height may take up to eight more rounds, and then saves no transaction.

**Tests that were too weak.** The same tester found three.

| Test | Now |
| --- | --- |
| The simulator's check of a restarted disk stopped at round 64 | In any round it demands the vote, the block of the last statement, and a late lock's block. With one kept round, 500 seeds pass, and a signer that drops its newest block fails on the sixth. One that drops its lock's is caught only by the signer's own test |
| `TestAStallDoesNotGrowWhatANodeMustKeep` counted after a reopening, which sheds by itself | It also counts in the running node, and fails if `Stage` does not shed |
| None failed if a late lock's block was not flushed by a node that had not prepared it | `TestALateLocksBlockIsFlushedByANodeThatDidNotPrepareIt` does |
