# Launching a ledger from a module

## The problem

[The sandbox](sandbox.md) could build and test a module, but a builder still had to get every operator to install a native program. This entry covers how a module
gets from its builder to every node, and stays there. [The manual](../docs/modules.md) has the result.

## Which code runs a block

| Option | Verdict |
| --- | --- |
| The supervisor reads the provider, and tells its node | A node would depend on a second ledger to replay its own. And a native program that happens to have version 3 could run a block that belongs to the module of version 3 |
| The hash goes into `Terms` | Clients of every release decode those bytes |
| The hash goes into the first state | A takeover compares first states, so a successor could never bring other code |
| **The hash goes into the genesis and a notice, and from there into the consumer's state** | A replay, a snapshot and a query's proof each say which code they need |

Clients of 0.3.0 must still follow the update log, so the notice packs the hash into the three fields of `Terms`. A motion has the same constraint, and its values hold only 32 characters.
Half a hash would fit, but an owner could find two modules that share it. So validators vote for a proposal's number, and each new proposal has a new one.

## When a node loads it

Loading takes 0.3 s from the cache, and about 4 s without. Admission and queries must not wait for that, and the engine's lock even less. The first plan gave each of them a refusal for "still loading".
Instead the block that brings the hash loads the module as its last step, so whoever holds a head also holds its code. The engine needed no change: to it, that block is slow.

To keep it quick, a supervisor compiles as soon as its own validator or over a third of the power has approved. It does not compile sooner, because that runs the module's `main`, and anyone can enter a launch for one fee.

Nothing says when the last reader of an old head is done, so the garbage collector frees the old module.

## Who has the file

Every validator keeps every approved module for good, also of a retired ledger. Modules that wait have a folder of their own, and only that one is swept. So an outdated view of the provider cannot delete one that a replay needs.
A node fetches by hash for itself, which makes a follower, a wiped validator and a damaged file one case.

Putting the module into the provider's state was rejected. It would make that state 6 MB larger with each version, in memory and in every snapshot.

## Owners

The launcher was the obvious owner. But anyone may launch a successor, and would then have been the only one who could propose its code. So a successor keeps its predecessor's owner, unless it brings another module.
Validators approve that only with `--allow-app-change`.

`auto_approve` means "what I have installed". Widening it to any stranger's module would have changed what existing operators had agreed to, so `approve_modules` is apart. It never moves a native ledger:
the launcher of a ledger of `payments` had no say over its code before.

## Compiling in a child

The child counts its own processor time and memory, every 20 ms. A limit by the wall clock would refuse more on a busy machine. The system's limits count Go's reserved addresses, differ on macOS, and end a process without a reason.
An approved module is compiled without limits, since they must never decide a block.

## Clients

`harbor` interprets. That starts in 0.9 s each time, against 4 s once and 0.3 s later for the compiler. But it puts no stranger's machine code into the process that holds the user's keys.

TypeScript runs the original module on the page's own engine. Three ways to stop a loop were weighed:

| Option | Verdict |
| --- | --- |
| Port the rewriter | 900 lines that must match Go's exactly |
| A worker with a timeout | Node and each bundler start one differently |
| **Add only a counter that calls out** | 130 lines. It knows no fuel, so the answer must also agree with the node's |

So TypeScript cannot prove that a query ran out of fuel. It also has a second copy of the bank's keys, which a test holds to the node's answers.

## Trials

Each ran once, on four busy cores.

- On a network of four that was founded by hand, the auction made its first block 0.9 s after the last approval. The validator that had not voted loaded the upgrade 1.0 s after the last vote. A fifth validator then joined, fetched both versions and signed.
- On another such network, the auction ran as an ordinary ledger, a quick one, and one with an issued currency. Each answered 0.8 to 1.1 s after the last approval, and showed its upgrade 2.3 to 5.4 s after the last vote.
  A wiped validator answered after 21 s, a new one after 18 s, and a successor 3.3 s after its approval. Session keys kept to their budget and their operations, and a frozen account could not bid.
- Under 500 transactions a second, `items` moved to a module while one node was paused, and was then upgraded. One node was killed at the upgrade, and another after its home's modules were deleted. All 60,000 transactions were saved, and the audit found no violation. The longest gap between blocks was 7 s.

## What failed, and wrong guesses

- wazero's cache has a checksum, so damaged machine code was expected to give an error. A test that changed one byte ended in a segmentation fault: the checksum leaves out the table of functions. The shelf now seals the whole folder.
- Only the newest version's machine code was kept. But a node that restarts replays from its last snapshot, so soon after an upgrade every node compiled the old version again. With four devnets on four cores, one missed `devnet up`'s minute. The last two versions are now kept.
- The command for a vote was printed without `--proposal`. Only running it by hand showed that, so the test now runs what is printed.

## What remains

- A ledger that was native needs its program for good, even on a node that could start from a later snapshot. The engine stops at a genesis that it cannot run, before it looks for one. A takeover is the way out.
- If every validator loses a module, only a copy in someone's `modules/` brings it back.
- `queryprocess`, the quarantines and the handler watch stay, since native programs still run. So nothing was deleted.

This added two calls of the API, two operations, one query and one notice, and no message between peers. It has two timers, both retries of a download.

## How a module reaches the nodes

1. A launch, or a proposed upgrade, records the module's SHA-256 on the provider. The command then hands the file to two validators.
2. Every other validator fetches it from them. From then on the builder's machine is not needed.
3. Each validator that approves first compiles the module, and checks its name and version.
4. Once a quorum has approved, the hash goes into the ledger's own state. The block after that is the first that the module runs.

Validators keep every version for good, also of a retired ledger. A node that lacks a module, or finds its copy damaged, fetches it by the hash. So a follower, a new
validator and one that has lost its disk need nothing from you. A launch with `--state` and no `--module` takes the exported ledger's module from the validators.

At the move, each validator's node restarts once if it is not yet confined, so the ledger pauses for a few seconds.

Validators keep the native program installed, and followers go on using it, because it runs the blocks from before the move. To be rid of it,
retire the ledger and launch a successor with `--state` and `--module`.
