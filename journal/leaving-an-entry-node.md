# Leaving an entry node

A client gives a transaction to one node, which forwards it to the leaders. The question was when the client should
stop relying on that node, and where it should go then.

## The problem

The first sender went by the clock. It left a node after 1 s without an answer, and copied each transaction to the next
node after 2 s without a receipt. That was both too slow and too eager:

- A node that is cut off still answers and accepts, so it cost the full 2 s. The goal through such a fault is a p99 of
  1.8 s, where a calm day takes 1.3 s. That leaves half a second to notice and move.
- In a stalled ledger no receipt comes from anyone, so everything was copied at 2, 6 and 14 s, just when the validators
  had no room.
- Copies left in the order of a Go map. Of a chain of 36,000 payments, each `After` the one before, later links filled
  the pools, which then refused the head.
- The next node was the next in the list. Nodes fail by region, so it was often dead too.

## A sign of life

| Option | Cost | Verdict |
| --- | --- | --- |
| Shorter timers on receipts | A receipt takes up to 1.3 s when all is well, so any timer under that copies healthy traffic | Not built |
| Every transaction to two nodes | Twice the entry work, always | Not built |
| The client asks when the stream is quiet | Two packets and a wake-up of the node for each check. The answer queues behind signature checks, and in a browser behind six open streams | Not built |
| The node sends a heartbeat when it has been quiet and holds something | One packet, and none on a busy stream | Chosen |

Most failures are noticed sooner than by a heartbeat, because each request is answered anyway. A node has its smoothed
round trip to answer, plus four deviations or 200 ms if that is more, as in TCP. The heartbeat, at 300 ms, covers only a node
that freezes after its last answer. A cut-off node is not silent, so it has to say so itself: `catching_up`, pushed to every
open stream.

TCP segments with data between one `harbor-lab load` and 10 entry nodes, in its first 14 s (`ss -ti`, one run each):

| Load | To the nodes, before | After | From the nodes, before | After |
| --- | --- | --- | --- | --- |
| 5 tx/s | 217 | 219 | 193 | 269 |
| 1,000 tx/s | 15,287 | 15,364 | 8,753 | 8,830 |

So a lone transaction costs about one more packet, and a busy stream under 1% more.

## Where to go

- **Only to a node that has spoken since the failure began.** With 30% frozen, an untried node would cost a second timeout
  three times in ten. If none has spoken, three are probed at random. That starts 100 ms before the suspect's time is up,
  so the move seldom waits for it.
- **Never twice to one stream.** The sender records which streams hold each transaction. A node that returns on the same
  stream gets its transactions back without a byte being sent.
- **Not all to the first that returns.** After an outage of every node, a transaction waits up to 300 ms for its own.
- **A chain moves as one.** Only its head is routed, paused or copied, and the rest follow in order. A tail that a full
  pool refuses has no timer: it goes again when its predecessor is saved.
- **A new connection after a long silence.** TCP doubles its retransmission timer during a cut, and HTTP/2's ping takes 25 s
  to give up. A probe that is unanswered for a second is sent again on a connection of its own.

A node can also accept, send heartbeats, and forward nothing. No sign shows that, so a clock remains: 2 to 3 s, but only if three
blocks have passed and the node is not working through older transactions. If no blocks are known to pass, one transaction for
each node is copied every 2 to 3 s. Its receipt from elsewhere would prove that the node hides blocks.

## A predecessor that failed

A node drops a transaction whose predecessor can no longer be saved, and its stream names it in `dropped`. Sent again, it is refused with `after_failed`. Neither
proves anything, and a client that believed them could be made to pay twice. So the client looks the predecessor up, and
returns `ErrAfterFailed` only on a verified receipt of failure, or a proof of expiry from the blocks. For a predecessor that it
sent itself it has that already, and ends the whole chain at once. The error says "can never take effect" and not "is not
saved", because after a predecessor that is saved as failed, a block holds the transaction as failed too.

## Results

Ten validators on loopback, on a shared machine of 32 cores with a load average of 40 to 80. `harbor-lab load --ledger quill
--rate 1000 --duration 40s --seed 1`, while four times three validators were paused, or cut from the rest, for 4.3 s. A calm
second's p99 is 1.07 s. Each figure is one run's p99 and maximum, in ms.

| Nodes | Client | `fault pause` | `fault partition` |
| --- | --- | --- | --- |
| Never say that they are cut off | By the clock | 2,039; 2,569 | 3,455; 4,090 |
| | This design | 1,743; 1,884 | 2,543; 3,086 |
| Say so 400 ms after a missed block | By the clock | 2,207; 2,855 | 2,895; 3,168 |
| | This design, always waiting out the 300 ms | 1,703; 1,893 | 1,375; 2,068 |
| | This design | 1,655; 2,018 | 1,335; 1,921 |
| The pipelined engine (`2f905f4`) | By the clock | 1,639; 2,213 | 2,431; 3,087 |
| | This design | **1,095; 1,300** | **1,039; 1,100** |

The first five rows are on the engine before the pipeline. The middle three used a stand-in for its rule, which judged by the
age of the newest block alone. Their worst seconds still had a p99 of 1.8 to 1.94 s, under a pause because a frozen leader
left a gap of about 1.75 s between blocks. The pipelined engine's longest gap was 1.25 s.

Nothing here was measured with real distances, or with a cut that silently loses packets.

The chain of 36,000, sent while a ledger of four validators was killed for 12 s:

| Client | Saved | Refusals | From the restart to the last outcome |
| --- | --- | --- | --- |
| By the clock | 224 | 28,809 | 49 s, when the rest expired |
| This design | 36,000 | 1 | 3.5 s |
| This design, on the pipelined engine | 36,000 | 1 | 7.3 s |

## Wrong guesses

- **That the client could manage alone.** It does notice a node that is two blocks behind another's receipts, but that gave
  2.5 s. The node's own word gives 1.3 s.
- **That waiting 300 ms after an outage was free.** With the stand-in, a frozen leader makes every node say `catching_up` for
  a moment. The next block is then due soon after the late one, and the second after the stall had a p99 of 1.63 s. The wait
  now ends once most nodes are back, and that second is under 1.3 s.
- **That a fixed second was enough before a new connection.** By reading: a link that needs longer to connect, or to carry
  one large request, would never have got through. That wait now doubles, except for a bare probe on a measured path.

## The waits in release 0.4.0

A transaction is sent through another node in these cases:

| If the entry node | The client leaves it |
| --- | --- |
| Closes the stream, or says that it is catching up | At once |
| Says that it is `stranded` | If another node works |
| Does not answer a request | After its measured round trip and 200 ms, or after 500 ms on first contact |
| Falls silent while it holds transactions | After 500 ms |
| Is two blocks and 1.5 s behind a block that another node has proven | At its next message |
| Seems well, but holds a transaction for 2 to 3 s while three blocks pass | For that transaction only. A node that is bringing receipts of older ones gets 20 s |

A node whose round trips vary gets up to 1.5 s to answer. Transactions move in the order in which they were sent, and a failed node is tried again about twice a second.
