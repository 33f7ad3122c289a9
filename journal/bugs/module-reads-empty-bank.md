# Inside a module, Harbor's own queries saw an empty bank

Found by an independent tester (a model), in the area of modules.

## How it showed

`app.Bans`, `app.OwnCurrency` and `app.Assets` told a module that nobody was frozen, that there was no issuer, and that nobody held another currency. A handler that refused frozen senders let them through. Natively the same source was right.

## The cause

`View.bank` only changed the prefix of the keys. The node puts the application's namespace before each key of a module, so it looked for `a/b/...`.

## The fix

Two new calls, `GetOfBank` and `SeekOfBank`, read the bank's entries at the usual price. `View.bank` uses them inside a module, which mends every reader at once. `HasKeychain` built its key by hand, and now goes the same way.
They fail before version 6 of the rules, as any unknown call does. The TypeScript client answers them from a proof.

The other choice was a call that has the node answer a common query. But a later release may add a field to such an answer, which would change a module's fuel and split its ledger. Stored entries are the same on every node.

## Tests

`TestAModuleSeesTheIssuerTheFrozenAndHarborsOwnAccounts` and `TestTheReadsOfVersionSixFailUnderOlderRules`.

## The cost

A module that calls these queries now depends on how the bank stores its entries. The faulty code is inside each module, so **one that release 0.4.0 built must be built again**. A node cannot tell its reads from those of a collection named `b`.
