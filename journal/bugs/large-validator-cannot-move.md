# The manual let a validator with over two thirds move without its data

Found by an independent tester (a model), who was asked to break the newest fixes to a validator's host.

**How it showed.** A validator with 70% of the power moved without `data/`, as the manual allowed, and the provider stopped.

**Cause.** The manual was wrong. Such a validator is a quorum by itself, so it may have saved a block that nobody else holds, and [rule R5](../../docs/consensus.md#starting-from-any-disk) rightly keeps it from signing after a loss.

**Fix.** The manual now says so, in both places. No code changed: to go on would risk a fork.
