# `transfer show` said `delivered`, and later `in_flight`

Found by an independent tester (a model).

**How it showed.** A transfer arrived in a block that the provider had not read. Three of four hosts were then restored from backups, and a vote ended the ledger before that block. The status went back to `in_flight`, though the manual calls `delivered` final.

**Cause.** Both clients took the destination's word for an arrival, and the origin's for a return. But a vote on a ledger's end may give up any block that the provider has not read.

**Fix.** A transfer stays `in_flight`, waiting for the provider, until the provider's books have dropped it, or the ledger's recorded end includes it. Relays now bring the news of an arrival to the provider at once, where they used to wait for up to 30 s.
A new successor cannot show whether its predecessor took a transfer, so the status is `unknown` until its first packet.

Putting the rule into `Sightings.Locate` was tried first. The tests of floods ask that function where the funds are, so it is a second question, `IsUnread`.

**Tests.** `TestATransferIsFinalOnlyInABlockThatNoVoteCanGiveUp`, and its like in `web/client/test/transfers.test.ts`. The model's outsider had expected the final status from the block of the arrival on, and now demands that it is not given before the provider knows.

**Cost.** `transfer send --wait` takes a provider block longer, or up to 30 s while all relays are of release 0.4.0. The provider takes up to one more packet a block from each consumer at which transfers arrive. Clients of 0.4.0 still say `delivered` too early.
