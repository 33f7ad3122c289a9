# A retired ledger that never dealt with another could have no successor

**Found by.** An independent tester (a model), in the area `core`.

**How it showed.** A consumer without a fee or a transfer was retired, exported and launched again as the manual says. `approve --takes-over` said that the launch took over nothing, and a payment that was pending at the end stayed `unknown` for ever.
When only a node that was behind ran, `auto_approve` passed the launch, and the new ledger lacked a saved payment that three approvers held.

**Cause.** `consumer launch` asked for a takeover only if other ledgers had a claim on the old one, or its state was oversized. That was right while a takeover only moved funds. It has since become what makes validators compare the state, and what proves the last block.

**Fix.** A launch from the export of a retired ledger always takes over, unless `--copy` is passed. The provider already took such a launch, so no rule changes.
The same mistake let a ledger that was still retiring be copied without a word, and that now needs `--copy` too. So does the export of another network, if its id is that of a retired ledger here.

**Tests.** `TestARetiredLedgersStateLaunchesItsSuccessor` now approves a takeover, and `TestTwoCurrenciesOfOneNameAreToldApart` has the stale file refused by a validator, where it was by the launcher. `TestALedgerThatIsRetiringIsCopiedOnlyOnRequest` is new.
With the tester's script the stale state is refused. Its pending payment is `expired` once all four approvers pass `--force --state`, since [half of the nodes cannot close a ledger](locked-validators-approve-stale.md).

**Cost.** Such a relaunch waits for `approve --takes-over`, where `auto_approve` passed it. A `harbor` of 0.2.0 still launches a copy.
