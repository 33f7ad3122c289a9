# Evidence in a dead consumer's outbox never reached the provider

**Found by.** An independent tester (a model), in the area `stake`.

**How it showed.** A consumer recorded a double-sign while its relays were down. Its nodes crashed, and two of four came back. With every relay up the provider read nothing, and the offender's backer was paid 100,000 of 100,000.

**Cause.** `GetLog` answered only from a node that is caught up. After a restart that takes a quorum's answers, which a dead ledger never gives. `GetTransfers` had the same guard.

**Fix.** Both read the node's last state, current or not. What they give proves itself, and does no harm if it is old.

**Test.** `TestANodeThatCannotCatchUpStillGivesRelaysItsOutboxAndTransfers`. An older test listed `GetLog` among the calls that such a node refuses, and no longer does.

**Cost.** None. `GetLog` may give an older end of the log than another node has, and its `height` says so.
