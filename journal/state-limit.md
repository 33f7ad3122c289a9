# Bounding state, and launches that nobody approved

At commit `5d3b21d` nothing bounded a ledger's state, and a consumer's fee was 0 by default. Two runs on a
devnet of four validators show the problem and the result.

| Attack | Before | After |
| --- | --- | --- |
| An account with one unit mints 2 KiB items, 300 transactions a second. A node's memory at 0, 30 and 60 s | 22, 376 and 551 MiB, and rising | 25, 237 and 241 MiB, with a limit of 64 MiB. Payments still work |
| Nine launches of 71 MiB that nobody approves | 645 MiB on every validator | 72 MiB on the two that were handed one, and under 1 on the others |

Memory rose by more than the limit. The rest was not traced; the blocks of that load are 5 MiB each, and are still
saved once the ledger is full, with failed transactions. Only the fee bounds that, and the disk that they take.

## Counting

The state's store is to be replaced, so the size is counted above it, where a run writes: key, value and 64 bytes
for each entry. The trie takes 78 bytes for a balance, and this counts 95. A value counts as at least 8 bytes,
or a payment that made a balance one byte longer would fail on a full ledger.

A block of 2,000 payments among a million accounts took 24.8 to 26.8 ms before and 24.2 to 27.8 ms after, in three runs each
on a busy machine, with no allocation more for a transaction.

A ledger from the first rules has no stored size.

| Option | Result |
| --- | --- |
| Limit only the growth since the move | No scan, but a ledger of a million accounts would show as empty. Not built |
| Scan in the block that moves (commit `82bed37`) | 0.93 s for a million entries on a busy machine, for the leader and then again for the voters. The move is tried only in round 0, which a large state would always time out |
| **Scan as a node starts, and keep count in memory** | The same scan, off the path of consensus. A test on the kept homes holds the count equal to the scan, since a difference would split the network |

The default is 1 GiB, or twice the size at the start or the move, so every existing ledger keeps room to grow. The
provider's is 8 GiB, because its own history can take 3 GB.

## A full ledger

Refusing all growth was the first idea, and is wrong twice. A holder who undelegates adds an entry, and so does the
vote that would raise the limit. Such operations are marked vital, and are neither refused nor priced. Changes of under
64 bytes and `EveryBlock` may use a sixteenth more than the limit. Without that ceiling, an application that
appends a few bytes at a time would have no limit at all.

## The price

| Option | Why not |
| --- | --- |
| A price for each byte | Every payment to a new account would cost more than the fee. Released clients sign for exactly the fee, so theirs would fail |
| A deposit that comes back on deletion | Each entry needs an owner, which the state does not record |
| Paying the leader | A validator would fill the state for nothing in its own blocks |
| **A price for each whole KiB of one transaction, burned** | Chosen. The fee covers the first KiB |

## Where the terms live

Adding two fields to `Terms` was the obvious way. But `Terms` is inside the provider's record of a ledger and inside
update entries, which every released client decodes to find a ledger and to follow the set. So the new terms are in a
collection of their own, and a notice carries them in the old fields under a new kind, which old programs pass over.
A consumer that is still on the first rules passes over it too, so `consumer upgrade` refuses that vote.

## The waiting room

Somebody must hold a first state of up to 256 MiB before anybody has approved it, or nobody could check it.

| Option | Why not |
| --- | --- |
| A smaller limit on first states | Launches that worked would stop working |
| A budget on each node, first come first served | One upload would hold it for the 21 days that a launch may wait |
| Freeing a launch from the budget at its first approval | A validator with a stake of 1 could approve 64 large ones |
| **Ranking by deposit, from the provider's records** | Chosen. It needs no new rule of the ledger, and deposits already decide who may wait |

The kept files take at most 304 MiB: 16 for small ones, 32 shared, and one large. Up to four uploads may be on
their way besides. Fetching now stops at the size that the launch declared; it had stopped only at 4 GiB.

## Approving what was seen

An approval always named an id. The command looked that up from the name, which an outbidder can take.
Requiring the id always would break the documented command. Remembering in the home what was last shown fails
when the operator looks in the explorer, or looks again at a line that seems the same. So the provider records each
name under which a launch has lapsed, and only those need `--id`. The first rules kept no names, so for a
launch proposed under them any gap in the ids counts. One case is left: a launch that lapsed before the provider moved,
whose name was taken only after.

## What a full state still takes

A balance counts as 95 bytes of state, so the default limit holds 11 million. In general an entry counts as its key, its value and 64 bytes, which is about what it takes in memory.
A payment or a delegation adds less than a KiB, and so pays only the fee. A failed transaction still pays for its own size, since every node keeps it.

On a full provider, holders can still undelegate, and validators can still vote, approve, change their addresses and leave.
Two things are rationed there:

- While a holder has a withdrawal under way, its next from that validator must take all that is left.
- Only a validator in the set can change its key, and only once in each `unbonding_period`.

Votes pay the provider's fee too, so too high a fee could never be voted down again. A vote to raise it therefore fails unless the voter could pay it ten times.
The motion is void unless over two thirds of the power still could when it is due. The provider's `--version` cannot be voted on.
