# A confined process could pass its limit on memory, and fill the supervisor's

**Found by.** An independent tester (a model).

**How it showed.** With a limit of 512 MiB, a node held 1,061 MiB in a shared mapping. One notice of 1 GiB took the supervisor to about 2,100 MiB.

**Cause.** `RLIMIT_DATA` counts only private, writable mappings that are no stack. The supervisor read a notice, and the output of `version`, without a bound.

**Fix.**

- A message between a parent and its child has at most 32 MiB, and a child that sends more is killed. Of `version`, 1 MiB is kept.
- The filter refuses anonymous shared mappings, and those that grow down. The stack gets the same hard limit as the heap.
- The [process that answers a builder's queries](recursive-query-kills-ledger.md) limits itself to 2 GiB on Linux, also where its node is not confined. A query that allocates without end fails only its own call.

**Tests.** `TestAChildThatSendsTooLongAMessageIsEnded`, `TestOnlyTheStartOfALongOutputIsKept`, `TestAQueryThatTakesTooMuchMemoryFailsOnlyItsCall`, and three attempts in `TestAConfinedProgramReachesOnlyWhatItsPolicyNames`.

**Cost.** A library that wants anonymous shared memory fails in confinement.

## What is still open

A hostile program can fill memory and then make it read-only, which takes it out of the count. `TestMemoryThatIsMadeReadOnlyStillCounts` is expected to fail. It can also write to a file in memory, or start any number of processes,
each with a limit of its own, which `TestTheProcessesThatAConfinedProgramStartsShareItsLimit` is expected to show. These cures were weighed by reasoning:

| Option | Why not |
| --- | --- |
| Refuse `mprotect` and `memfd_create` | A module's machine code needs the first, and its image the second. Any native ledger may move to a module |
| Limit addresses with `RLIMIT_AS` | Go reserves far more addresses than it uses, and further processes would remain |
| Refuse new processes | A node answers queries and tries transactions in children |
| `RLIMIT_NPROC` | It counts all of a user's threads, so a hostile program at its limit would crash the honest ones. It does not bind root |
| The supervisor adds up the group's memory each second, and kills it | It would end a program that holds too much, but not one that fills the host within the second. Files in memory would escape it |
| A control group | It would bound them all, but the service has none to give away |

Three other gaps of [confinement](../confining-a-node.md#what-remains) have no cure within Harbor. A node must reach peers at any address and port that a validator later publishes, and a policy cannot be widened once it applies.
A copy of a key that an operator puts under `/etc` or `/opt` looks like any file that a program needs. And a follower that is a builder's own program is started by its user, so that program decides whether any confinement runs.

The node's `oom_score_adj` makes it the kernel's first choice when memory runs out.
