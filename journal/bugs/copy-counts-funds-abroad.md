# A copy's currency was said to be on other ledgers

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** The original had sent 700 of 1,000 units away. `asset show` of its copy gave a supply of 1,000 with 700 abroad, which nobody held, and which counted toward the cap.

**Cause.** `firststate.Copy` kept every balance, also that of `chain.Abroad`.

**Fix.** It leaves that balance out, and takes it off the supply.

**Test.** `TestNoneOfACopysCurrencyIsOnOtherLedgers`.

**Cost.** None. A copy that has launched already keeps its figure.
