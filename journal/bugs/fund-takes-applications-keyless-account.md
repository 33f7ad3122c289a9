# A launch could fund an application's keyless account

**Found by.** An independent tester (a model), by reading, in the area of funds and builders' applications.

**How it showed.** `consumer launch --app lending --fund POOL=5`, with the lending pool's address, was signed. No position owns those funds.

**Cause.** `firststate.Build` knows Harbor's own accounts, and no application.

**Fix.** The launch asks the application's `IsKeyless` about each account of `--fund` and `--fund-file`, at height 0 and under the version that launches. Balances that come with `--state` are not asked about.

**Test.** `TestALaunchFundsNoAccountThatItsApplicationCallsKeyless`.

**Cost.** An application whose keyless treasury is meant to be funded at the launch must say so, by answering false at height 0.
