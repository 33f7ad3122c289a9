# Claims of rewards would fail once a network had thousands of currencies

It was known [by arithmetic](../keyless-accounts.md), and no network has met it.

**How it would show.** A holder's rewards have 16 bytes for each currency that ever paid a fee. A claim with one validator used 854 of its 4,000 units of work at 700 currencies, and 1,669 at 2,400.
Near 6,000 every claim would fail, for good.

**Cause.** Retired ledgers free their slots, so nothing bounded the currencies in a network's life.

**Fix.** Under version 6 of the rules the provider counts the ledgers that start with an id above 1,024 and are no successors. Once it has counted 2,048, it refuses such a launch.
So a network has at most 3,072 currencies, and 64 more whose launches were pending. Claims do not get cheaper.

| Option | Why not |
| --- | --- |
| Count from the first ledger | Built and undone. It changed every first state, and with that the draws of two simulated tests, which met other faults: [one](mute-host-noticed-late.md) and [another](backlog-passed-by-on-thin-links.md) |
| Go by the ids alone | Anybody can use up ids, by launches that lapse |
| Go by the currencies that have paid a fee | Any number could launch first, and pay later |

**Tests.** `TestANetworkLaunchesOnlySoManyCurrencies` and `TestAClaimCanReadMoreCurrenciesThanANetworkLaunches`, which claims at 4,096. They replace an expected failure that put 9,000 currencies straight into the pool, which no network can now do. Both run in one process.

**Cost.** A network can launch between 2,048 and 3,072 currencies in its life, and any number of successors.

**Decrees for a ledger without a successor** were listed with this, and are bounded already: by reading `hasRoom`, a line's queue takes at most 32,768, and returns the rest.
They are kept because a successor may come at any time, and must then freeze what the issuer has frozen.
