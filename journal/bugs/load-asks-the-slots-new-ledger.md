# The load asked a slot's new ledger about a retired one's transactions

**Found by.** `harbor-lab scenario chaos --life --seed 3 --only abandon,reuse,faults`, in its first run.

**How it showed.** The audit said that a saved transaction had been called expired, on a sound network.

**Cause.** The load puts questions to random nodes, and records the answers unverified. It did not name the ledger in those calls. Once a new ledger had taken the retired one's ports, that one answered, and rightly knew nothing of the transaction.

**Fix.** The load names its ledger, as both clients do.

**Test.** The step `reuse` of a life loads a ledger as it loses its slot. No test in CI has that step, and nothing smaller shows it.

**Cost.** None.
