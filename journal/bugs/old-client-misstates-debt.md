# A client of 0.4.0 gave a wrong debt after a pause or a freeze under version 6

**Found by.** An independent tester (a model), who tried to break the fixes for issuers and full states.

**How it showed.** After a pause of 12 s, its `loan show` gave 1,000,000,144 as verified, where the debt was 999,999,732.

**Cause.** A client runs a native application's query itself, and the old code leaves out no standstill.

**Fix.** For a caller that does not set `counts_turns`, the node also runs the query as under version 5. If the answer differs, it refuses the proof, and says to rebuild the program. That widens [the check for quick blocks](old-client-misreads-quick-ledger.md), and names no application.

**Test.** `TestNoProofGoesToACallerThatMayLackTheRules` failed without the fix. The tester's script now ends at that refusal, and its control still gets an answer.

**Cost.** Each such query of an old client runs twice. The provider's own queries are not compared.

**At first** the queries that every ledger has were left out, since their answers gain fields. A tester (a model) then had an old `account show` list a session that version 6 had ended. They are now compared by the fields that the old answer has,
which `TestAnOldCallerGetsAProofOfAnAccountsKeysUnlessItWouldListASessionThatHasEnded` covers.
