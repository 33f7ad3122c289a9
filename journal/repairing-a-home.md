# Repairing a home

## The problem

A node's data folder already mended itself from peers. The files beside it did not:

| Damage | What happened |
| --- | --- |
| A consumer's genesis cut short | The supervisor did not start, and so no ledger did |
| One changed digit in it | The node ran on another network or port, with no peers and no message |
| A changed byte in a first state | The file existed, so it was never fetched again, and its node crashed for ever |

## A genesis

The provider's genesis proves itself, since the network's id is its hash. A consumer's is proved by the provider's state,
which cannot be read until the provider's node has caught up. Waiting for that at each start would undo the rule that consumers
start while the provider is down. So there are two checks. A checksum in the file finds damage at once, with no network, and that ledger
alone waits. And once in each run the supervisor compares every file with the provider's record, which covers files from
before the checksum. Older programs ignore the added field.

## A first state

Hashing every first state at each start would read up to 256 MiB a ledger, for files that a node with a snapshot never opens. The node
already checks the file when it needs it, so it now tells the supervisor, which fetches another. The damaged file stays until
a verified one replaces it, because on a network of one validator it may be the only copy.

## The log's reader

`harbor validator run | tee log` died with `tee`: Go ends a process that writes to a broken standard error. Ignoring SIGPIPE cures
that, but a reader that merely stalls is worse, since a node logs while it holds its engine. Lines now go through a queue of 1 MiB, and are
dropped when it is full. A writer waits for its line while the queue is empty, so no flush is needed before an exit.
