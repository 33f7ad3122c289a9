# Two collections of one name can share their keys unnoticed

This bug is open.

**Found by.** An independent tester (a model), by reading the journal.

**How it shows.** An application uses a collection from a package beneath another application, and declares one of the same name. It starts, and each overwrites the other's entries.

**Cause.** An application does not list its collections, so [the check at start](../shared-queue-name.md) guesses their owner from the layout of packages.

**What was built.** Only a running handler shows which collections it uses. So `apptest` now notes them, and fails a test in which two share a name. That costs a node one comparison for each key.

**Why it is open.** A node still starts such an application if no test ran both handlers natively. Counting every collection beneath any application for all of them would refuse programs that run today,
in which two applications each have a package for storage. Failing the transaction is no cure either, since what a node has seen depends on when it started.

**A second attempt, not kept.** A package can use only collections that were declared before its own, so the check was made to count those too. It refused the faulty application.
It also refused the second of two sound ones, each with its own package `store` and a map `scores` in it.

**Why no check at start can be exact.** Take the faulty program, and remove the one line in which its handler touches the borrowed collection. Every declaration is the same, in the same order, and the program is sound.
So only a running handler, or a list of collections from the builder, can tell the two apart. Programs of 0.4.0 have no such list.

**Two attempts in the rules, not kept.** Each was built, and run on a leader and a voter. The third fails a transaction that uses two collections of one name. The fourth stores the package that first writes a name, and fails a write from any other.

| Case | Today | Third | Fourth |
| --- | --- | --- | --- |
| One handler writes both | Overwrites | Fails | Fails |
| Two handlers write one each, as in [the fault that began this](../shared-queue-name.md) | Overwrites | **Overwrites** | The second fails |
| A sound handler writes through one, and reads the same entries through the other | Works | **Fails for ever** | Works |
| The builder moves a package, and changes nothing else | Works | Works | **The two builds disagree on the state's root** |

The third misses the likelier fault, and stops a program that works today. The fourth turns a harmless change into a ledger that stalls or cannot replay. The move was imitated by changing the stored path on the voter.

**Why no rule can be exact either.** Take two handlers that write one name through two collections of the same types. One builder meant two collections. Another meant one, and declared it twice. The programs are the same, so any rule
that stops the first stops the second, which runs under 0.4.0. Only the builder can say which was meant. A list of collections that every application must give would cure it, and would break every released program.

**Test.** `TestHandlersThatUseTwoCollectionsOfOneNameFailTheTest` passes. `TestACollectionFromBeneathAnotherApplicationCountsToo` is expected to fail.
