# The takeover of a ledger without a fee locked its holders in

**Found by.** An independent tester (a model), while testing the operator's tools.

**How it showed.** A ledger with `--fee 0` held only the provider's funds, and was taken over with the manual's commands. The successor had a fee of 1, in a currency of which no unit existed. Every transaction was refused until the validators voted the fee away.

**Cause.** `consumer launch` gave a successor the defaults of a new ledger. It inherited only the application's version. A devnet's default fee is 0, which hid this from the tests.

**Fix.** A successor has its predecessor's fee, state price and state limit, unless flags name others. `consumer approve` prints any difference.
It does not refuse one, since other terms can be meant, and `--force` would waive the check of the application too.

**Test.** `TestASuccessorKeepsItsPredecessorsTermsUnlessFlagsChangeThem` fails without the fix. The tester's script passes.

**Cost.** `--fee` alone no longer sets a successor's state price. A copy keeps the defaults of a new ledger.
