# Two collections of one name can share their keys unnoticed

**Found by.** An independent tester (a model), by reading the journal.

**How it shows.** An application uses a collection from a package beneath another application, and declares one of the same name. It starts, and each overwrites the other's entries.

**Cause.** An application does not list its collections, so [the check at start](../shared-queue-name.md) guesses their owner from the layout of packages.

**What was built.** Only a running handler shows which collections it uses. So `apptest` now notes them, and fails a test in which two share a name. That costs a node one comparison for each key.

**Why it stayed open in 0.5.0.** A node still started such an application if no test ran both handlers natively. Counting every collection beneath any application for all of them would refuse programs that run today,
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

**The fix, in 0.6.0: refuse the ambiguous program.** Every attempt above tried to tell the faulty program from the sound one. But a program with one application leaves nothing to guess: all that its builder's packages declare is that application's.
So a program now runs a builder's application only if no name is declared in two places among the builder's packages. A module holds one application anyway. A native program with two sound applications that share a name is refused,
and its builder makes two programs of it, which changes no stored key. Native programs must be rebuilt for this release in any case, and the message gives both places. A module that is already running keeps the check that it was built with.

`Application.Check` and `apptest` keep the older guess, since one test binary may import several applications. There the handlers' real uses are watched.

Another tester (a model) then declared a name twice from one place, in a loop beneath another application, and the program started. One place may now repeat a name only as often as the program has built one of its applications.
The message lists every such name.

**Not covered.** A collection that a handler declares as it runs, after the start.

**Test.** `TestHandlersThatUseTwoCollectionsOfOneNameFailTheTest`, and `TestACollectionFromBeneathAnotherApplicationCountsToo`, which was the expected failure and now calls the check that nodes make.
