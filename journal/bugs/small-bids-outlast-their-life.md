# Thousands of small bids could expire if their sender's funds barely paid the fees

**Found by.** The author of [the fix for larger bids](uncovered-bids-drain-one-a-block.md), by working out its worst case.

**How it shows.** With a fee of 1, a node accepts 6,000 bids of 99, and their sender then moves all but 6,000 elsewhere. Every bid fails, so every fee can be paid. Yet 198 expire after their minute. No funds are lost.

**Cause.** A leader sets aside the amounts of the first 60, in case they succeed. That leaves next to nothing for the fees of more, and so it goes in each block.

**Fix.** A leader cannot know that bids will fail until it has run some. So once a sender's transaction has failed, leaders count only the fees of its others, through the next turn. A node's first acceptance still demands room for the amount. Transactions that succeed and spend nothing [can still expire](unspent-amounts-expire.md).

On four real validators, a node accepted 4,000 that each pay 49 and then fail. Before the fix, 882 expired after 50 s. With it, one block saved 80 and the next all the rest.

**Cost.** Each node parses a block's failed transactions once more. A sender that has just failed can have a leader check transactions that then lack their fee, if its later ones succeed. An operation that does not say what it spends could already do that.

**Tests.** `TestAcceptedBidsAreSavedThoughTheFundsBarelyPayTheirFees` failed before. `TestBidsThatWaitForTheirSendersFundsLeashOthersOnlyBriefly` relied on this bug to keep its bids waiting.
It now loses their forwards instead, and still fails if a waiting bid counts as waste in every block.
