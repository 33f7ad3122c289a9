# In a module, `app.Standstill` said that a frozen account was not frozen

**Found by.** An independent tester (a model).

**How it showed.** Under version 6 of the rules, a module's query gave `false` for a frozen account. The same source as a native program gave `true`.

**Cause.** The function returned early inside a module, though modules can now read the bank.

**Fix.** That early return is gone.

**Test.** `TestAModuleSeesAStandstill`, on a compiled module.

**Cost.** A module pays for the function's reads.
