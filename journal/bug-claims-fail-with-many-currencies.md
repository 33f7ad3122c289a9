# Claims of rewards would fail once a network had thousands of currencies

**Open.** It was known [by arithmetic](keyless-accounts.md), and no network has met it.

**How it would show.** A holder's rewards have 16 bytes for each currency that ever paid a fee. A claim with one validator used 854 of its 4,000 units of work at 700 currencies, and 1,669 at 2,400.
Near 6,000 every claim would fail, for good.

**Cause.** Retired ledgers free their slots, so nothing bounded the currencies in a network's life.

**The attempt.** Under version 6 of the rules the provider counted the ledgers that start and are no successors, and from 2,048 on refused such a launch. Its tests passed, and a claim could read twice that many.
The count changed every state root, and two simulated tests then failed: `TestAStandbyTakesOverFromAPrimaryThatHearsAndIsNotHeard`, and `TestAnOverloadedLedgerSavesWhatItsNodesAccept` with links never measured.
The count has no part in either, and other seeds bring out both without it. [The first](bug-mute-host-noticed-late.md) has since been fixed, and [the second](bug-backlog-passed-by-on-thin-links.md) is open. The attempt was undone for lack of time.

**Test.** `TestAClaimCanReadAnyNumberOfCurrencies` is expected to fail.

**Decrees for a ledger without a successor** were listed with this, and are bounded already: by reading `hasRoom`, a line's queue takes at most 32,768, and returns the rest.
They are kept because a successor may come at any time, and must then freeze what the issuer has frozen.
