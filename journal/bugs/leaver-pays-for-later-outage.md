# A holder who left a healthy validator paid for a later outage

**Found** by an independent tester (a model), in the area of attendance. It was a regression of [charging leavers](known-23-leavers-skip-downtime-slash.md), and was never released.

**How it showed.** v3 restarted, missed 4 blocks and signed again. Alice undelegated, and then v3 died. She lost 20,000 of 200,000.

**Cause.** Any miss opens a window, which stays open until 5% of it is attended. The provider charged the stake at that first miss.

**Fix** (rules 4, `onset` in `provider/downtime.go`). The earlier of the two charged P's is a tenth of the way from the window's first to its last. Under 5% of a window is attended,
so by then the validator has missed more of its blocks than it has signed. The audit, the stake model and the simulator demand the same height.

The report suggested the first miss after the last healthy run. That is more exact, but a report has one field for its first P, which also shows whether the window spans an unjailing.
Moving it could jail a validator twice for one outage, and a second field changes the format of consumers' logs. It was not built.

**Test.** `TestAHolderWhoLeftBetweenARestartAndAnOutagePaysNothing`, on the provider and on a consumer, failed without the fix.

**Cost, and what is left.**

- A holder who leaves in the first tenth of a real outage pays nothing: 2.4 hours by default. Under version 3 it was the whole window.
- The tenth is measured in provider heights, so it is only as even as a consumer's relay. It could fall in a pause, until [a later fix](paused-window-spares-late-leaver.md).
- A holder who backed a first outage of over 5% of the window can still pay, though it left in a short recovery.

The tenth was an estimate. [An exact onset](early-leaver-skips-downtime-slash.md) has since replaced it.
