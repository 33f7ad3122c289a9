# Claims of rewards would fail once a network had thousands of currencies

**Fixed** from version 6 of the rules. It was known [by arithmetic](keyless-accounts.md), and no network has met it.

**How it would show.** A holder's rewards have 16 bytes for each currency that ever paid a fee. A claim with one validator used 854 of its 4,000 units of work at 700 currencies, and 1,669 at 2,400.
Near 6,000 every claim would fail, for good.

**Cause.** Retired ledgers free their slots, so nothing bounded the currencies in a network's life.

**Fix.** The provider counts the ledgers that start and are no successors. From 2,048 on it refuses such a launch with `too_many_ledgers`. A takeover is never refused.
Counting the currencies that have paid a fee would need no new entry, but the holder of any old currency can send the fee pool dust later.

**Tests.** `TestANetworkLaunchesOnlySoManyCurrencies` failed before. `TestAClaimCanReadTwiceTheCurrenciesThatANetworkLaunches` guards the margin, which is for pending launches and for those before version 6. Both run in one process.

**Cost.** A network that launched one new ledger a day would reach the bound after five years.

**Decrees for a ledger without a successor** were listed with this, and are bounded already: by reading `hasRoom`, a line's queue takes at most 32,768, and returns the rest. The bound on currencies now bounds the lines too.
They are kept because a successor may come at any time, and must then freeze what the issuer has frozen.
