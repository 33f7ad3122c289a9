# Plain `harbor` encoded for a builder's application as for the built-in one of that name

**Closed** by [the rules for a builder's arguments](../builders-arguments.md).

**Found by.** An independent tester (a model), by reading, in the area of the clients and connectors.

**How it showed.** A builder's `payments` had a `pay` with the amount before the account. `harbor tx call pay` signed the account first.

**Cause.** A builder's program may replace a built-in application. `applicationOf` went by the name alone.

**Fix.** Before it uses a built-in application's code, the program compares the operations in the ledger's description with its own. If one is unknown or has another form,
and validators with over a third of the power have signed that, the ledger is treated as any builder's. One node's word cannot bring that about, since it would turn verified answers into unverified ones.
The built-in operations of 0.2.0 have the same forms, and `tx call` and `query` were run against its nodes.

Refusing such names in `cli.Main` would have been simpler, and would have stopped ledgers that run under them.

**Test.** `TestABuildersApplicationWithABuiltInNameIsEncodedByItsOwnDescription`.

**Cost.** `tx call`, `app show`, `query` and `tx show` fetch the description of a built-in ledger too. The first two wait for silent nodes if those that answer hold no more than a third.

**What remains.** If too few validators can be reached, one node's word that the ledger runs the built-in application is taken. A namesake that differs only in its queries is not noticed.
The commands of one application, such as `harbor pay`, sign that application's form on whatever ledger they are given.
