# A few calls a second of a builder's query held up every other read

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** 25 viewers at each node asked for a sound query that walks 9,000 entries, each every 2 s. `harbor balance` then took 9 to 12 s, and `harbor events` 26 s or more.

**Cause.** Since [a builder's queries run in a child](recursive-query-kills-ledger.md), such a call takes over half a second where it took 4 ms. It held one of the two workers that
also serve balances, blocks and events.

**Fix.** The queries of a consumer's application have two workers of their own. Those that every ledger has, and the provider's, stay with the other reads. All still share the callers' part of the processor,
where one dear call holds the rest back for 20 ms at most. In the tester's script the slowest read now takes 0.1 s.

The tester also suspected that a busy host could call a sound query stuck, and a test showed it: the node's watch counted from the call's start. The watch and the child now count from the last read, since
reads are metered. A worker still gives up after 5 s in all, or a slow query could hold it for hours, but its error no longer blames the builder alone.

**Tests.** `TestQueriesThatDoNotReturnLeaveOtherReadsTheirWorkers` now also requires that the other read did not wait for a worker to give up. `TestAQueryThatIsSlowButReadsOnIsNotCalledStuck`.

**Cost.** A consumer's node may run four reads at once, where it ran two.

**The application's other queries.** They still waited in one line with the viewers: on a devnet, a query that reads nothing took 4.1 to 4.5 s. The application now has three workers, and each query may hold or wait for two of them.
That query now takes 0.2 s at most. `TestASlowQueryDoesNotHoldUpAnotherOfTheApplication` failed before. It costs up to one more core and one more child process.
A tester found that this test also passed with three workers and no cap, 15 times of 15, since the quick query came before the extra slow calls. It now waits until those have reached the workers, and without the cap fails 5 times of 5.

**What remains.** Calls of one query wait for each other: the viewers' slowest took 5.7 s. Sending the child a run of entries for each `Seek` would shorten that, and was not built.

**Two slow queries could hold all three workers,** and so could one beside a flood of previews. A worker for each query would have let strangers take as many cores as the application has slow queries.
There is now one spare worker, for queries that have been quick. A call of over 20 ms keeps its query from that worker for ten times the excess. So a query that is quick only sometimes can hold it for a small part of the time.
Previews count as one query. `TestTwoSlowQueriesDoNotHoldUpAThird` was expected to fail. It costs up to one more core and child process. A query's first call after a node's start still waits with the slow ones.
