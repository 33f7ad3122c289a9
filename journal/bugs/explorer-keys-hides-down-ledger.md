# The explorer's card of keys dropped a ledger whose node was down

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** A 2-of-3 account on a ledger whose node was down seemed to have no keys.

**Cause.** The card took each reading's value, and ignored its problem.

**Fix.** It shows the notice that the card of other currencies has, now one component.

**Test.** "the card of keys names a ledger that it cannot read", in `web/explorer/test/answers.test.ts`.

**Cost.** While a node is down, every account has this card, since its keys there are unknown.
