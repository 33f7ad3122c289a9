# What sessions, several keys and passkeys cost a network

## The problem

At 2,000 tx/s each way to sign should keep the p99 of plain payments. These are single runs among 150 validators across three regions, all on one machine with 32 AMD EPYC cores (family 25):

| Signed by | p99, ms | Mbit/s a node | Cores a node |
| --- | --- | --- | --- |
| The account's own key, three runs | 1,295 to 1,375 | 2.7 to 2.9 | |
| A session key | 1,503 | 6.0 | 0.090 |
| Two keys | 1,527 | 8.2 | |
| A passkey | The machine was full, and saved 52,036 of 60,000 | | 0.151 |

Links sent such transactions whole, and a signature of P-256 is dear.

## Packing them

[The compact form](compact-wire.md) now covers the account scheme. The sender, the payer and each signing key become references. What a passkey signs is a pattern, but for its counter and its challenge.

| Option | Verdict |
| --- | --- |
| A tag before every transaction | It costs plain ones a byte, and release 0.3.0 could not read them during an upgrade |
| A list for each scheme | A block's order would have to be sent too |
| **An empty transaction announces one of the account scheme** | Chosen. It costs those 2 bytes, and plain ones keep their form |
| Leave out a passkey's challenge, which is the transaction's digest | Not built. It would save 43 bytes of 129, and the decoder would have to know the network and hash each body |

With busy accounts a payment takes about 80 bytes in a session, where it took 179. It takes 146 with two keys, where it took 277, and 129 with a passkey.

## Checking P-256

Each node checks each signature once: after 5,000 transactions, 4,000 of them by passkeys, `harbor_transaction_signatures_total` was 5,000 on all four nodes of a devnet.
Passkeys add 0.21 to 0.23 cores to a node, or about 110 µs a signature. In a profile of one check, 96% is within Go's own verifier.

| Option | Verdict |
| --- | --- |
| **Divide a part among processors from 64 such signatures on, where plain ones need 2,048** | Chosen. By itself it took 8 to 16 ms off the p99 |
| A batch equation | ECDSA sends only the x of its point, and a passkey does not tell the sign of y |
| A table for each key | It would speed up this load's 1,000 accounts, and not a game's many players |
| P-256 in vector lanes | Not built. It alone could cut the cores, and needs a second field with a proof like [the first's](vector-signatures.md) |

## Measurements

All ran in turn on 32 AMD EPYC cores (family 25), three times each. Every transaction was saved, and the audit passed. Loads with signers use 1,000 accounts, which pack a little better than the plain load's.

    PLACEMENT=8 LOAD="--ledger quill --signers session" scripts/three-regions.sh bin 50 uneven 2000 14

| 50 validators | p99 before (`6f97e09e`), ms | p99 after | Mbit/s a node before | After | Cores a node after |
| --- | --- | --- | --- | --- | --- |
| The account's own key | | 1,351\*, 1,271, 1,255 | | 2.6 to 2.8 | 0.06 to 0.08 |
| A session key | 3,759\*, 1,311, 1,303 | 1,279\*, 1,287, 1,271 | 5.1 to 5.6 | 2.4 to 2.6 | 0.08 to 0.09 |
| Two keys | | 1,295\*, 1,271, 1,287 | | 4.1 to 4.3 | 0.09 to 0.10 |
| A passkey | 16,511\*, 1,479, 1,439 | 1,479\*, 1,399, 1,487 | 11.4 to 11.5 | 3.9 to 4.1 | 0.29 to 0.30 |

\* The machine's processors waited for their host in these runs: 936 s in all before the change, and 286 s after.

Passkeys were still 130 to 230 ms slower there. Fifty nodes check each block at the same moment, which is 11 s of work for 32 cores. So they were run again with two cores of its own for each of 13 validators, by `CORES=2`:

| 13 validators | p99, ms | Cores a node |
| --- | --- | --- |
| The account's own key | 1,263, 1,255, 1,255 | 0.06 to 0.07 |
| A passkey, checked on one processor | 1,311, 1,303, 1,311 | 0.27 to 0.28 |
| A passkey, checked on both | 1,303, 1,287, 1,295 | 0.28 to 0.29 |

So sessions and two keys keep the p99. Passkeys add 32 to 40 ms where a validator has its own cores. They were not run among 150 such validators.
