# A stranger could keep a ledger from ending

**Found by** an independent tester (a model), on real processes.

**How it showed.** It read each closing from a node, derived the key of the account that carries it, and replaced that account's keys.

**Cause.** Anyone has a courier's key, and since version 5 whoever has a key can replace it.

**Fix.** From version 6 of the rules a new closing from its courier is judged without the account's keys. That does not go for everything whose fee is waived: a removed key could then undelegate a holding.

**Test.** `TestAClosingIsTakenThoughAStrangerHasReplacedItsCouriersKey`, which also shows the refusal under version 5.

**Cost.** A new rule.
