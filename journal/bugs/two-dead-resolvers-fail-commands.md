# With two name servers silent, every command failed

It was known from [the fix for one silent server](dead-first-resolver-cuts-off.md).

**How it showed.** With three name servers of which the first two were silent, `harbor balance` and `harbor pay` failed after 10 s, while `curl` reached the nodes.

**Cause.** The resolver waits 5 s for each server, which used up a call's 10 s of patience just before the third answered.

**Fix.** The dialer notes when a lookup has taken over 2 s. A call that runs out of patience within 20 s of that gets its patience once more. The dials go on meanwhile, so it finds them connected.
Both commands now succeed on real processes, in about 11 s each. A longer patience for all would have slowed every report of a dead network.

**Test.** `TestACallOutlastsTwoSilentNameServers` and `TestALookupThatGetsNoAnswerIsNoticed`.

**Cost.** While lookups are slow, a dead network is reported after 20 s. The TypeScript client is unchanged, and its program must raise `patienceMs`.
