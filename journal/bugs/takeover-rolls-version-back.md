# A takeover went back to an older version of the application

**Found by.** An independent tester (a model), in the area `funds`.

**How it showed.** A ledger on version 2 was retired, and its successor launched with the builder's first program. All four approvals passed. Version 1 could not see which vouchers had been used, and paid one again.

**Cause.** `launch` took the version from the program, and `approve` compared only the application's name.

**Fix.** With `--state`, the version defaults to that of the exported ledger, for a copy too. So a newer program no longer raises it without a vote, and an older one says that it is too old. `approve` refuses a lower version unless forced.
The provider does not refuse it, as was suggested: after a vote for a version that never existed, that would freeze the ledger's funds for ever.

**Test.** `TestASuccessorOfAnySizeKeepsItsApplicationsVersion`.

**Cost.** One more query in each command. `--force` lifts this check as it does that of the application's name, so an operator who passes it because the validator is on another host must read `consumer show`.
