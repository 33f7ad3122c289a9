# What a client can prove, and what it costs

A user may send to any validator, and up to a third of them may lie. A receipt is easy to prove. Three other answers
are not, and each can cost money when it is false: a query, a list of events, and "expired".

The figures are from a shared 32-core AMD EPYC machine that was busy with other work, with client and node in one
process, three runs each. Options without a figure were weighed and not built.

## Queries

A builder's ledger brings its own queries, and a page of loans or items reads many keys.

| Option | Why not, or why |
| --- | --- |
| Prove single keys, and have the client read them one by one | A round trip for each key, all at one height, so nodes would have to keep old states |
| A proof format and a verifier for each query | Every builder writes security code twice, and the two copies can differ |
| Ask several nodes and compare | They are at different heights, and it proves nothing to a third party |
| **Send the part of the trie that the query read; the client runs the same function over it** | One function, any shape of query, and absence and the query's own errors are proven too |

`go test ./client -run '^$' -bench Balance -cpu 2`, with 100,000 accounts and the header already verified:

| A balance | Wall time | Proof |
| --- | --- | --- |
| On the node's word | 0.40 ms | |
| Verified | 0.57 to 0.63 ms | 787 bytes |

The price is that the client needs the application's code. Without it there is only `QueryUnverified`. The client never
reads the node's JSON: a test forges it and still gets the right balance.

## "Expired"

It tells a user to sign again. A node that saves a payment and then calls it expired makes the user pay twice.

| Option | Why not, or why |
| --- | --- |
| Believe two nodes | Two can lie; the promise is about a third of the power |
| Prove absence in the ledger's memory of ids | The ledger forgets an id when it expires, and nodes keep only the newest state, so the proof is gone just when it is needed |
| **Read the results of every block that could hold the id** | Needs no new state or format, works years later, and finds the receipt if the node lied |

An id starts with its expiry, so the span is at most two minutes of blocks. The node names the first block of it, and
that block's parent proves the choice. At 2,000 transactions a second the client reads 21 MB in 0.28 to 0.30 s
(`-bench ProveExpiry`). That is heavy, but an expiry is rare, and a `Sender` settles all that are overdue in one pass. A
second root in the header, over sorted ids, would cut it to a short proof for each block, and would cost every validator
a sort and a tree every second. The common path won.

A refusal has the same weakness and no proof at all. The client asks a second node before it reports one, and never
calls it final.

## Events

A proof for each event stops forgery but not omission, and an exchange that misses a deposit is wrong all the same. So
the Go client reads all results of each block, 0.18 MB a second at full load, and filters them itself. The node's
filtered stream is for those who run their own node.

## One stream for each entry node

With 150 entry nodes, each sees single transactions. `go test ./internal/node/server -run '^$' -bench Receipt -cpu 1` fetches
one receipt, both ends together:

| | Time | Allocations |
| --- | --- | --- |
| A call of its own | 310 to 326 µs | 265 |
| A request on an open `Pipeline` | 135 to 146 µs | 86 |

The stream also sends a block's certificate once for all its receipts, and its prompt answers show within a second that
a node has frozen. So even a single `Send` uses it, and there is one copy of the retry rules.

## Mistakes

- The first limit on awaited ids was one pool for all. The test that filled it showed that four streams of made-up ids
  would turn every sender away. Bare ids now get only half.
- The first write deadline covered each message of a stream but not its end, so a client that stopped reading could
  have held one of the two places for exports for ever. It was found by reading the code again, not by a test.
