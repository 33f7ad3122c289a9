# A compact form on the wire

## The problem

On the wide network a loaded validator paid about one core in the kernel for its packets, beside 1.3 for its own work.
A byte costs about 36 ns at each end, and a validator receives about 1.4 copies of a block, so a byte saved is worth about
100 ns. A payment was 143 bytes, and the goal was 90, with no change to what is signed.

The floor is about 72: a signature of 64, a salt of 4, and a byte or two each for the expiry, the amount and the kind.
The sender's key and the payee's address are 52 more, so the whole question is how to name accounts.

## Three ways to name an account

All three share the rest of the format: patterns for what recurs, and the expiry as a difference.

- **The part alone.** A key or an address that came earlier in the part is a reference.
- **Recent blocks.** A reference may also point into the bodies of the last 64 final blocks, up to 8 MiB.
- **Account numbers.** Every funded account has a number. The state holds no keys, so a number stands for a key only
  once a final block has shown that key. This is `Numbers` in commit `389e5ba`, which `d0b318d` removed. It ran through
  the real encoder and decoder, but was never wired into the engine.

Bytes a transaction, from `go test ./internal/lab/load -bench Wire`: the load generator's own mixes, a million accounts,
and blocks of 2,000 in parts of 1,000, 750, 170 and 80. The sizes are the same in every run.

| Traffic | Plain | The part alone | **Recent blocks** | Numbers, after 32 blocks | Numbers, after 1,800 |
| --- | --- | --- | --- | --- | --- |
| Payments, Zipf | 142.9 | 102.9 | **86.5** | 81.5 | 77.6 |
| Items, Zipf | 142.3 | 105.4 | **90.6** | 88.1 | 85.2 |
| Lending, Zipf | 128.0 | 92.9 | **77.8** | 76.7 | 75.2 |
| Provider, Zipf | 142.0 | 104.1 | **87.6** | 83.0 | 78.8 |
| Payments, even | 142.9 | 124.5 | **122.3** | 104.1 | 78.3 |
| Items, even | 142.2 | 122.0 | **112.2** | 104.4 | 86.5 |
| Lending, even | 128.0 | 107.6 | **88.2** | 85.4 | 78.0 |
| Provider, even | 142.0 | 123.1 | **119.5** | 103.2 | 78.9 |

So for payments, patterns and the expiry gain 18 bytes, references within the part 22, and recent blocks 16.

Nanoseconds of the thread's processor time for a payment, as the range of three runs on an overloaded machine, with
numbers after 300 blocks. Every validator decodes, and only the leader encodes. The time to encode with recent blocks
includes indexing them, and the time of numbers leaves out keeping their table, which every node would pay.

| | The part alone | Recent blocks | Numbers |
| --- | --- | --- | --- |
| Decoding, Zipf | 190 to 243 | 272 to 401 | 628 to 740 |
| Decoding, even | 194 to 219 | 209 to 255 | 940 to 1,084 |
| Encoding, Zipf | 480 to 689 | 1,447 to 1,829 | 1,948 to 2,262 |
| Encoding, even | 478 to 597 | 1,957 to 2,189 | 3,349 to 3,828 |

Decoding makes a handful of allocations for a part, and none for a transaction. It spends 0.3 µs to save 5.6, so there is
little left to gain by making it faster.

## Why recent blocks won

**Numbers send fewer bytes in every row.** Under uneven traffic they gain 5 to 9 bytes on a payment, and give about half of
that back in cache misses, since their table is far larger than any cache. Under even traffic they gain up to 44 bytes,
or about 3.7 µs net. That is a real loss for the design that we kept: it does not reach 90 bytes there.

They lost on what they need. Every node must hold exactly the same table, including one that began from a snapshot and
will never see the old blocks. So the keys and the numbers would have to be in the state, which changes every root and adds 32
bytes and more to each account in every snapshot. In memory the table is 52 bytes an account before its index, or over 670 MB for 13 ledgers
of a million accounts. Recent blocks take 8 MiB a ledger, and 2 more on a node that leads.

If real traffic proves to be even, this is the design to return to, as a change of rules.

## How the dictionary came to be the blocks themselves

The first plan was a table of recent accounts that every node derives from each final block. But then the rule for
finding an address inside an operation, whose fields only the application knows, becomes part of the protocol. And 150 nodes would
build a table in which only the leader searches.

A reference is instead a distance in bytes, back through the bodies that a node holds anyway. A voter builds nothing.
The leader guesses that an address is an operation's first field or its last, and any program may guess better without
telling the others. An address in the middle of an operation is sent whole. A distance takes 3 or 4 bytes, where a table's number would
take 2, so a list numbers each value that it has fetched, and busy accounts then cost one byte.

Distances count from the end, so nodes that reach back differently far still agree. After a restart a node reads older
bodies from its log when a part first asks for them, which adds nothing to the start. One that lacks them fetches the block whole.
After a skipped round the leader refers to no older block, so no pattern of missing history can stall a ledger.
The price is 16 bytes a payment in such rounds.

A dictionary for the block's stream of parts was not built. It would make the small last part wait until the large
ones were decoded, and could add only accounts that are new in this very block.

Blocks for nodes that catch up refer to nothing outside themselves, since the server would have to read 8 MiB of older blocks first.
They cost no more than the column "the part alone".

## On real nodes

Ten validators on one machine with a million accounts, at 2,000 payments a second. One run of each, side by side.

| | Before (`d5a70f1`) | After (`0a69f7b`) |
| --- | --- | --- |
| A payment in a part, with the block's opening | | 87.6 bytes |
| All that the nodes received from peers | 3.70 MB/s | 2.58 MB/s |

The network was then stopped everywhere and started again. It saved all of 16,000 further payments at 89.3 bytes each, and no node
had to fetch a block for lack of history. The kernel's saving on a wide network is computed, and not yet measured.

## Points' x coordinates: no

A signature check takes a square root for the signature's point, and one for each distinct key. Sending x spares the root, for 32 bytes.
In a profile of the vector verifier the roots were 38% of 3.9 µs a signature under Zipf traffic, and 32% of 6.0 µs under
even traffic, where each has two. That is about **1.0 µs a point, against 3.2 µs** for its bytes. Payments would also be
back at 119 bytes or more. On the library's path a root takes about 4 µs, which would barely pay, and the library has no call
that takes x.

## The attendance: nothing cheap

With 150 validators an opening holds 9.6 KB of signatures, which do not compress. A voter already holds those of its
commit certificate, but that is only about 30 of the 150 when stake is uneven, and collectors make different certificates, so
the leader cannot know which. Leaving them out would add a way to fail to every block, for a fifth of the bytes.
Aggregating the signatures, or recording attendance less often, changes what a block holds and how downtime is judged. And the prize is
small: 9.6 KB a second is about 0.7 ms of processor time at both ends together, or a hundredth of a core for 13 ledgers. It stays as it is.

## What went wrong

- The leader first indexed the recent blocks when it cut its first part, which for a validator that seldom leads is 58,000
  transactions while votes wait. A job now does that a height ahead.
- A limit on the bytes of parts no longer limits a block. Parts now declare what they stand for, and that is counted before
  anything is expanded.
- The tests' bulky transactions repeated one memo and one payee. They shrank until they no longer travelled in shards. Two tests
  of the engine failed on that, and the simulator would have lost the coverage in silence.
