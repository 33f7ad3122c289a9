# An issuer could freeze a borrower and then liquidate it

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** Bob was frozen within his limit, so he could not repay. Interest took him past it, and the issuer's liquidation gained 50,000,006. A pause did the same, and a frozen treasury blocked everybody's repayments.

**Cause.** A liquidation moves only the pool's and the liquidator's funds, so the bank never saw the borrower. Interest went by the block's time alone.

**Fix.** Under version 6 of the rules the bank adds up how long each account has been kept from paying (`app.Standstill`), and a loan leaves that time out. A frozen borrower cannot be liquidated. Interest for a frozen treasury waits in the pool until the next repayment after its unfreeze.

A time to repay after each ban was the other option. It needs a new period, and an issuer that owns the treasury could still take a whole deposit as interest. A position's `Since` stays in real time, and the standstill is kept beside it. So a client of 0.4.0, which runs the old query, overstates a debt only until the position next changes.

**Test.** `TestALoanStandsStillWhileItsIssuerKeepsTheBorrowerFromPaying` and `TestInterestWaitsInThePoolWhileTheTreasuryIsFrozen`.

**Cost.** One more entry for each account that was ever frozen, on the issuer's ledger, and one for each loan once there has been a pause.

**What it missed.** Testers then got round it by [freezing the pool](frozen-pool-liquidates-all.md), with [a ban from version 5](freeze-from-before-upgrade-accrues.md), and [on a copy](copy-accrues-while-paused.md).
