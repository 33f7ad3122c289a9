# A freeze changed a block's result under version 5

**Found by.** An independent tester (a model), during a recorded upgrade from 0.4.0.

**How it showed.** One transaction froze an account, and then ran a module's operation that read `HasWaivedVital`. An upgraded node could not replay that block.

**Cause.** A fix made freezes vital from version 6, and undid that for earlier blocks with `WaiveVital`. The charge was the same, but an application can see that flag. It was never released.

**Fix.** The flag stays untouched, and the ledger itself takes a freeze for ordinary before version 6.

**Test.** `TestUnderVersionFiveAFreezeWaivesNothingThatAnApplicationCanSee`.

**Cost.** None.
