# A validator's ninth vote silently dropped its first

Found by an independent tester (a model), in the area of the core.

## How it showed

Four validators each voted for a new fee on 12 consumers, one validator after the other. All 48 transactions succeeded, and four fees never changed.

## The cause

A validator could have eight votes open, and one more displaced the oldest, with no failure or event. A vote also lapsed unannounced after 7 days, or with its voter's seat. The manual mentioned none of this.

## The fix

From version 4 of the rules a validator has room for 64 votes, two for each ledger that a network can have. One that does not fit fails with `too_many_votes`. Lapses remain, since an old vote
should not complete a quorum, but their block has a `votes_lapsed` event. There is one event for each validator and not for each vote, so a block has a few hundred at most.

Every block reads all open votes, and so does the query `votes`. A count alone would have let both read eight times as much, and put the query past its limit of work. So a validator's votes are
also limited to 8 KiB, about what eight of the largest motions could take before. Passed motions now leave each voter's list in one pass, where each took a pass of its own.

The audit never modelled the displacement: it counts every vote that succeeded, which is now the rule. It does not model the 7 days. An approval of a launch still lapses with its validator's seat
and has no event. The manual now says so.

## Tests

`TestEachOperatorCanCastAllItsVotesBeforeTheNextBegins` also pins version 3. It fails without the fix, as do `TestVotesAreBoundedInBytesAndARefusedOneCostsNoOther` and
`TestVotesAreBoundedAndLapseWithTimeOrTheSeat`, which used to pin the displacement.

## The cost

The median time to count the votes in one block, with 150 validators, on a busy machine:

| Open votes of each | In two camps | All different |
| --- | --- | --- |
| 8 | 1.3 ms | 2.6 ms |
| 12 | 1.9 ms | 3.2 ms |
| 64 | 12 ms | 24 ms |

The last row needs every validator to fill its room. The stored format is the same.
