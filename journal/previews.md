# Previews, and keys that live elsewhere

## The problem

Three applications were built on Harbor as real teams would build them (by a model). A handler's message, "only 0 is left until…", reached its user as "the application says over allowance", since a block records only a code.
Nothing could try a transaction first, or decode a signed file. And TypeScript signed synchronously, so a WebCrypto key threw a `TypeError`.

## Signers

Both clients now sign through an interface with one asynchronous method. A key in memory implements it, so no program had to change.
A signature from anywhere else is checked at once. Otherwise a key service with the wrong key would show as a node's refusal, "bad, or made for another network".

## Where a preview runs

| Option | Verdict |
| --- | --- |
| In a draft of the engine's state | Only the goroutine that runs blocks may make one, so previews would take time from blocks |
| In the client, over a proof | It would be verified, but only where the client has the application's code. A forecast is no promise in any case |
| **Over an overlay on pinned state, where queries run** | Chosen. It inherits their workers, their price in the throttle, and their child process |

The preview calls the same function as a block, `perform`, so fees, waivers and limits cannot drift apart. A test compares previews with the blocks that follow them, byte for byte, for 50 transactions that write, delete and search at random.

A preview lets anybody run a handler without paying, and that needed two bounds which queries lack:

- A node refuses a query for as long as one call of it hangs. For previews, one looping handler would have ended them all. So the child process is killed after 4 s, before the node's own limit of 5 s. This is the one new timer.
- A search passes over the entries that the transaction has changed, which no meter counts. The overlay remembers how far each search got, and gives up after 16,000 such reads.

The clients send zeros in place of signatures. A node that got a signed transaction to preview could simply have saved it.

The statuses are `would_succeed`, `would_fail` and `would_be_refused`. With a receipt's words, a script that left `--dry-run` in by mistake would have marked its payments as made.

## Not built

A dry run of `pay --batch` would have to run the rows one after another, within the bound of one call. No proof comes with a preview. A flood of previews has not been measured.
