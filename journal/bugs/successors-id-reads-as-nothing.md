# A successor's own id read as an empty asset with no freezes

**Found by.** An independent tester (a model), who tried to break the fixes for issuers and full states.

**How it showed.** Operations take a successor's id for its currency. With that id, `transfers.Balance` gave 0 and `harbor-frozen` listed nobody, and both were proven.

**Cause.** Those two compared only with the currency's id, which is that of the line's first ledger.

**Fix.** Both take either id. The query does so from version 6 of the rules, since a node of 0.4.0 would not prove the further read.

**Test.** `TestASuccessorsOwnIDNamesItsCurrencysBans` failed without the fix, and the tester's script passes.

**Cost.** One more read.
