# A node never freed a module that had run a transaction

Found by an independent tester (a model), in the area of modules.

## How it showed

Each upgrade of the auction added 70 MiB to every node. Under a limit of 320 MiB the node died at the fifth version.

## The cause

A decoder keeps steps for each operation that it has seen, to use them again. The machine's decoder lives as long as the node, and an operation holds its whole module.

## The fix

A decoder drops that memory when it is given another application. That covers the decoders of admission too. Dropping unused kinds at each reset was the other choice, but mixed traffic would then allocate steps again and again.

## Tests

`TestADecoderLetsGoOfAnApplicationThatWasReplaced`.

## The cost

One comparison for each transaction. The last module that ran a transaction stays until the next transaction.
