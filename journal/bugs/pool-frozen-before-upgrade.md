# A lending pool that was frozen under 0.4.0 still let the issuer liquidate

**Found by.** An independent tester (a model), who tried to break the fixes for issuers and full states.

**How it showed.** The issuer froze the pool under version 5 of the rules. After the upgrade a borrower could not repay, its interest ran, and the issuer unfroze and liquidated in one transaction.

**Cause.** Version 6 refused a new freeze of an application's own account, but an old one went on holding. So did one from before the application named that account.

**Fix.** Under version 6 such a freeze of the ledger's own currency is lifted, with its event, when the account is next used. The application is asked only once a freeze has been found, so every node counts the same work. Timing the pool's freeze as a standstill was the other choice, but it would have mended only lending.

**Test.** `TestAFreezeOfAnApplicationsAccountEndsWithVersionFive` failed without the fix. In the tester's script the borrower now repays in full. The script still says `BUG`, since it takes any change of the debt for growth.

**Cost.** The audit does not know the application. It accepts an unfreeze that the issuer did not sign only for a freeze from before version 6 or from the first state, so it would object if an upgrade named a frozen account.

**A wrong first fix** only passed over the freeze. A tester (a model) showed that `asset frozen` still listed the pool, and that the audit failed for ever. `TestAnOldFreezeOfAnApplicationsAccountEndsWithoutTheIssuer` covers that.
