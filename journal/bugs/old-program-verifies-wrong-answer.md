# An outdated program called a false answer verified

Found by an independent tester (a model), in the area of funds and builders' applications.

**How it showed.** Version 2 of an application recorded used vouchers in a new collection. The builder's first program ran its own query over the node's proof, read only the old
collection, and said `false` and `"verified": true` of a used voucher.

**Cause.** A proof shows the state, and not that the function which reads it is the right one. Nothing compared the program's version with the ledger's.

**Fix.** For an application's own queries on a consumer, the node reads the terms in force into the proof. The client refuses with `ErrOutdated` if they are past the version
of the application that the query is from. Every `harbor` program tells its client its applications.

A bare `client.Query` has only the query, which knows no version, and an `Application` is a literal that registers nowhere. Taking such a query for version 1 would have broken every correct
program on an upgraded ledger. So on a ledger past version 1 the client then requires the node's own answer to agree. That stops the false answer from honest nodes. Against a lying node, a program
that is out of date must also set `Options.Applications`.

The client used to accept a proof without the version of Harbor's rules, as nodes of 0.1.0 sent. A liar could have used that to leave out the terms too, so that path is gone. Under rules 3 a node may
still lack the terms, and the answers are compared.

**Tests.** `TestAnOutdatedProgramGivesNoFalseAnswer` and `TestANodeCannotChooseTheVersionsThatAQueryRunsUnder` in `client`.

**Cost.** One more entry in the proof of an application's own query. Balances and the provider's queries have none. Clients no longer query nodes of 0.1.0.
