# A holder that has bonded its whole balance cannot pay for undelegating

Found by an independent tester (a model), in the area of the core. The commands now keep a user out of it. The rule itself is **still open**.

## How it showed

With a fee of 1, a holder of 1,000 delegated 999. Its undelegation was refused with `fee_too_low`, though the manual promised that a holder can always leave.

## The cause

A fee comes from the balance or from fee credit, before the transaction runs. Stake and unclaimed rewards pay none.

## What was done

`stake delegate` and `validator register` refuse to leave the sender less than two fees, unless forced. The promise names the exception. Any payment or sponsorship of one fee frees such a holder.

A program can still bond everything, a holder can spend its reserve, and a vote can raise the fee past it. These were considered for the ledger, and not built:

| Rule | Why not |
| --- | --- |
| No fee for a sender that cannot pay | An undelegation can fail or take one unit, so a holder could fill blocks for nothing |
| The fee comes out of the stake | It releases stake before its unbonding period, which another promise forbids. Admission would also have to run the operation |
| A delegation must leave some fees | It breaks programs that delegate all, and the next payment can spend the reserve |

## Tests

`TestDelegatingKeepsBackTheFeesOfLeaving` runs the command, and fails without the check. `TestAHolderThatHasBondedItsWholeBalanceCanLeave` is expected to fail.

## The cost

The two commands ask a node for the status and the balance before they sign. A script that bonds a whole balance needs `--force`.
