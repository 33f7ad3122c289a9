# A batch's kept search counted though no node showed its last block

An independent tester (a model) found it by reading. It was then shown by a test, but not on real processes.

**Cause.** The search took a failure to read that block's header for "not abandoned". The search could then keep a void payment, and show its row as paid.

**Fix.** The run fails, and can be repeated. Dropping the kept search instead would lose for good what it holds of pruned blocks.

**Test.** `TestAKeptSearchDoesNotCountWhileNoNodeShowsItsLastBlock`, in `internal/host/payouts`.

**Cost.** A run needs that one header.

**Left.** By the same reading, a kept search that ends on a ledger which has since been taken over is not checked in this way. Nobody has reproduced that.
