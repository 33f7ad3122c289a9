# A load that costs a quarter as much, and an audit that keeps up

To find out whether a ledger saves 150,000 tx/s, the load must send that much. At 43 µs a transaction it needed over six cores, twice what a node used.
It also disturbed what it measured: at 70,000 tx/s the same four nodes had a p99 of 1.48 to 2.21 s under the old load, and 1.19 to 1.46 s under the new one.
The aim was 10 µs, with every receipt verified and recorded.

## The load

These are four validators with a million accounts, and 20 s at 70,000 tx/s, on a quiet AMD EPYC. Old and new ran three times in turn.
"New" has the first four changes below.

| µs a transaction | Old | New |
| --- | --- | --- |
| While the load is timed | 39.1, 42.6, 46.5 | 11.4, 11.7, 13.1 |
| With the keys that are derived before it | The same | 24.7, 25.0, 27.0 |

A million keys take about 18 s of processor time, once. About 4 µs of the new figure was the kernel's, probably for the heap's first touch, which a longer run would spread out.

Each change was profiled on an Intel Xeon (Emerald Rapids) at a load average near 100, at 60,000 to 100,000 tx/s. These are single profiles, in µs a transaction.

| Change | Before | After |
| --- | --- | --- |
| Nonces from a table | Not profiled alone | 1.2 for a signature |
| Keys derived ahead, in an array without pointers | Up to two derivations of about 18, for a rare payer and payee | 0.3 of cache misses |
| The sender reviews its flights only when one can be late | 1.5 | 0.4 |
| Transactions go to the sender in runs of 10 ms, and each second's histogram is found without an allocation | 0.9 | Under 0.2 |
| A run is encoded into one buffer, and hashed together | 1.2 | 0.8 |
| `NoProofs`: one joint proof is verified, and no proof is built for each receipt | 1.6 | 1.2 |
| No look for transfers when none is sent, and the history's buffers are kept | 1.0 | 0.5 |
| **The whole process** | | **9.7, and 10.8 with its first seconds** |

### Signing

Ed25519 spends nearly all of its time on the nonce's point. With a table of 16,384 points, a signature is one SHA-512 and one multiplication of scalars.
It is valid under RFC 8032, and a test checks it with the standard library. A node does nothing cheaper for a point that it has seen: if one ever does, this load must change.

The nonces are the numbers from 1 up, so **one signature gives its key away.** A random table would not help, since two signatures with one nonce do the same.
So only a devnet's generated accounts sign this way. A home's own keys, which the load uses on a ledger without such accounts, sign as usual.

Not chosen:

- **Signing everything before the run.** Three minutes at 150,000 tx/s are 27 million transactions and 4 GB, and stories could not follow their receipts.
- **A file of derived keys,** as the prototype had. Each run has fresh keys, and deriving them takes 3 s on eight cores.
- **Checking one receipt in sixteen,** which is how the prototype got to 5 µs. A load that believes a node cannot be the audit's witness.

### The sender

Every 100 ms it went through all of its flights to find the late ones, with a cache miss or two for each. Under a load that is saved within 2 s there are none.
Each review now works out the earliest time at which the next could act. No timer is new, and users gain the same.

What is left is spread thin: 2.0 µs to encode and sign, 1.2 to verify, 1.9 in the sender's books, and the rest in drawing accounts, HTTP/2 and the collector.
Most of the books are cache misses, since a receipt comes most of a second after its transaction left. We guessed that hashing would lead, and it is a tenth.

Two kinds of load cost far more. `--single-calls` took 115 µs a transaction in one run, and was not profiled. With `--uniform`, accounts past the first million
are derived at each use, which by arithmetic adds 36 µs. Give those more cores, or more machines.

With 13 ledgers, on cores that other work shared, the load once fell 5 s behind its plan on all of them. The cause was not traced. They did share one lock, under which the history was written,
so a goroutine of its own now writes it. The next run, on cores just as full, fell 1 s behind. A run whose load falls far behind says so, and its figure is too low.

### Climbing

`--climb` keeps one plan and one sender through all rates. Separate runs would begin each rate from an idle ledger, which measures the onset and not the rate.
A step counts only if all was sent and saved. Six judged seconds show an overload of about 5%, which adds 300 ms. A smaller one can pass, so confirm a figure with a steady run.

## The audit

| 1.4 million transactions, three runs in turn, on the same EPYC | Old | New |
| --- | --- | --- |
| Seconds | 60, 67, 69 | 7.0, 7.9, 8.1 |

We expected the cost to be in decoding blocks. It was in the balances. A state of a million accounts is just large enough for a tool to keep it in pages,
and each look-up then read a page and hashed it. The audit made one for each account that it met, and another to compare at the end.

It now lists a state's balances while it verifies the snapshot, in a sorted file that it maps. A map in memory would have been simpler, but not for 100 million accounts.
Both states load together, and two pages of blocks are decoded while one is checked. No check was removed.

Most of what is left does not grow with the load: about 1.8 s of processor time for each state of a million accounts, of which a ledger has two.
