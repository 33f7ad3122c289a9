# A module's `CheckMove` that called `app.IsHarbors` failed every movement

Found by an independent tester (a model), in the area of accounts.

## How it showed

Each payment and mint failed with `application_panic`, and arriving transfers went back. Natively the function only compares addresses.

## The cause

Inside a module `IsHarbors` asked the node, by a call that only a handler may make. That call also said yes for an unopened shared account, for the sake of `Context.IsKeyless`.

## The fix

`IsHarbors` compares addresses in a module too, and only `Context.IsKeyless` asks the node. For modules that exist, nodes answer the old call in a query or a hook from version 6 of the rules.

## Tests

`TestAModuleSeesTheIssuerTheFrozenAndHarborsOwnAccounts` and `TestTheReadsOfVersionSixFailUnderOlderRules`.

## The cost

None for a new module. One that release 0.4.0 built still cannot call it in `Check`, which is not told the ledger's rules, and the TypeScript client cannot verify its query that does. Both fail loudly.
