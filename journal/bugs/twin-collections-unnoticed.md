# One function could declare two collections with one name

Found by an independent tester (a model), in the area of funds and builders' applications.

**How it showed.** A function made a vault under the name that it was given, and was called twice with the same name. The program started, and one vault paid out the other's entries.

**Cause.** `declareCollection` dropped a repeat from the same call of `NewMap`, because a function that builds an application may run twice.

**Fix.** A function that builds the application again also declares its handlers again, under the same names, which one application cannot have. So a collection may be repeated only as often as one of
the application's own handlers is. That covers a loop over names too.

| Option | Why not |
| --- | --- |
| Compare whole stacks, as the report suggested | A loop has one stack, and `build(1), build(2)` has two |
| Count every repeat while packages are initialized | It refuses `var First, Second = build(1), build(2)`, and misses vaults that `main` makes |

Repeats are counted only on the main goroutine. Tests build applications side by side, where one could be counted between another's collection and its handler.

**Test.** `TestOneFunctionMayDeclareANameAgainOnlyToBuildItsApplicationAgain` in `app`.

**Cost.** One function that builds several applications with the same collections and no handler's name in common is now refused. The manual already asks for a package each.
