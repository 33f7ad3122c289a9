# One encoding for what is hashed

## The problem

Every node must get the same bytes from the same value, in every later release, and a decoder must refuse
any second encoding: otherwise one transaction has two ids. Builders' state and operations need the same,
without writing encoders. And it is on the hot path, about five values for each transaction.

## The options

One payment's result, encoded and decoded on one core of a busy shared machine, best of three:

| Encoding | Time | Bytes | One encoding for each value? |
| --- | --- | --- | --- |
| Protobuf | not timed | | No. Its own documentation says that deterministic output is not stable across versions |
| Deterministic CBOR (`fxamacker/cbor` 2.10, structs as arrays) | 2,560 ns | 93 | When encoding. Its decoder takes other forms, so each input would be encoded again and compared |
| `codec`, 400 lines, a plan built once for each type | 520 ns | 86 | Yes, and a fuzz test holds it to that |
| By hand for each type | not built | | Yes, but builders would write theirs too |

At 10,000 values a second the difference between the middle rows is about 10 ms of a node's 77, by
arithmetic, before the comparison.

## What was chosen

`codec`. It is plumbing written here rather than taken, which needs the reason above. It has no maps,
floats or signed integers, so the usual sources of non-determinism in a builder's state fail when the
program starts. The API is still protobuf, and only signed transactions and proofs cross it as these bytes.

The cost is that it has no field tags: a stored struct cannot gain a field without a new version.

## Remembering transaction ids

A ledger must remember two minutes of ids under its state root: 240,000 at full load. As leaves of the
tree that is 2,000 inserts and 2,000 deletes a block, as many tree changes as the payments themselves. A
block's ids are instead one large value, hashed in one pass, and a Go map indexes them. The price is that no
short proof shows that an id is absent, so proving *expired* means reading the blocks
([verified-queries.md](verified-queries.md)).
