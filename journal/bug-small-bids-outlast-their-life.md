# Thousands of small bids can expire if their sender's funds barely pay the fees

**Found by.** The author of [the fix for larger bids](bug-uncovered-bids-drain-one-a-block.md), by working out its worst case.

**How it shows.** With a fee of 1, a node accepts 6,000 bids of 99, and their sender then moves all but 6,000 elsewhere. Every bid fails, so every fee can be paid. Yet 198 expire after their minute. No funds are lost.

**Cause.** A leader sets aside the amounts of the first 60, in case they succeed. That leaves next to nothing for the fees of more, and so it goes in each block.

**Tried.** That fix lets the rest of the funds pay for fees alone, and saves the other 5,802. A leader cannot know that bids will fail until it has run them.
The next thing to try is to count only fees for a sender whose transactions have just failed.

**Open.** `TestAcceptedBidsAreSavedThoughTheFundsBarelyPayTheirFees` is expected to fail.
