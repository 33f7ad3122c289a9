# The manual's move failed for a validator that the provider needs

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** A validator with 40% of the power moved to another machine. `validator update --address` waited 70 s and failed, and the validator kept its old address.

**Cause.** The manual put that command before the start. The provider cannot save the transaction without this validator's vote.

**Fix.** The manual starts the validator first, which works because it dials its peers. If the command fails while the validator is stopped, it now says to do so.

Writing `validator.toml` before the transaction was not chosen. The command would still fail, and any other failure would leave the nodes at an address that nobody knows.

**Test.** `TestAValidatorThatTheProviderNeedsMovesOnceItRuns` failed without the advice. It then moves in the new order.
