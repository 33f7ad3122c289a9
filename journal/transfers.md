# Transfers between ledgers

A player's money on Quill could not reach a studio's ledger, and fees could not reach the stake that earns them. The
ledgers already verify each other's headers, so the question was what to put under them. Three things were fixed
beforehand: no header, block or update may change its format, since released clients decode them; transfers may not delay
the log; and nothing proves which block was a retired ledger's last. [Rewards](rewards.md) has the other half.

## ICS-20, and where Harbor differs

ICS-20 [1] joins chains that share nothing, so it can assume little. Harbor's ledgers share validators and a provider.

| | ICS-20 | Harbor |
| --- | --- | --- |
| Setting up | A channel for each pair, and someone to relay it | Nothing |
| An asset's name | The path of channels that it took, so one token that came two ways is two | Its issuer's id |
| From B to C, of A's token | Back through A, or as a new denomination | Through the provider, whether or not A runs |
| A faulty chain | Can take what is in its channel's escrow | Can take what the provider's books say that it holds |
| Order | Unordered, with an acknowledgement for each packet | Ordered, with one count for each queue |
| Failure | An error acknowledgement, or a timeout, and then a refund | The transfer itself travels back. There is no timeout |

## How a transfer is proven

Only the last option was built. The others fell to the constraints, not to measurements.

| Option | Why not |
| --- | --- |
| In the existing logs | Every consumer reads the whole update log, so each would read all transfers, and an update would wait behind them. A released client could not decode it |
| A second log end in the header | It changes the header |
| Events, under the results root | It needs every header, where a relay now skips to the newest, and so one certificate for each block of a backlog |
| Directly between consumers | 132 links for 12 consumers, each with its own certificate checks. A consumer keeps only its last 128 sets, and nobody would keep the books |
| **A queue in the state, under the state root** | |

The proof travels as one entry too many in a packet, which every release decodes as bytes. Neighbouring keys share their
path, so a proof is hardly larger than its transfers. The prover and the receiver run one function, over a state and over its
proof, as queries do. On one core of a busy machine, with seven signatures (`go test ./internal/crosschain/transfer -bench . -cpu 1`):

| Transfers in a packet | Bytes | The provider's time, three runs |
| --- | --- | --- |
| 16 | 2,012 | 127 to 138 µs |
| 96 | 7,372 | 240 to 299 µs |
| 512 | 35,631 | 901 to 1,240 µs |

The limit of 512, which [version 3 lifted](transfer-floods.md), came from the block: 31 consumers' packets, with the largest memos and 150 signatures, must fit its 2 MiB,
or one consumer's transfers could keep out another's acknowledgement. A test holds that.

## No timeout

A timeout needs a proof that the destination has not taken the transfer and never will. A stalled ledger gives none, and
that is the only case in which one is wanted. Refunding at retirement is wrong for the same reason: the ledger's unseen last
block may have delivered the funds, and a successor may start from it. So the queue simply stays, and the successor goes on
reading it from the count in its first state. The provider needs only two comparisons to know that this state is new enough.
The price is that funds stay frozen if nobody launches a successor.

The provider cannot check who owns what in that state, or what the successor's application does with it. So a takeover is a
decision of the validators, and never automatic.

## No record of a delivery

A record for each transfer would grow by about 100 bytes for ever, or make `transfer show` forget. But one origin's
transfers reach a destination in order, so a number for each origin says which have been there. Only refusals are recorded,
by whoever holds the returning transfer. A client asks in the order in which a return travels, and the counts in the answers
show when one of them is stale.

## Measurements

One machine of 32 cores that other work kept busy, with four validators.

| | Without transfers | One transaction in twenty |
| --- | --- | --- |
| Devnet, 200 a second on each of three consumers: p99 of a transfer, three runs | | 2.58, 2.51 and 2.59 s |
| 13 ledgers at 2,000 a second: payments' p99, two pairs of runs | 1,039 and 1,023 ms | 1,039 and 1,023 ms |
| The stake lag's p99 | 2,206 and 2,064 ms | 2,142 and 2,061 ms |
| A validator's cores | 1.15 and 0.67 | 1.34 and 0.77 |
| p99 of a transfer | | 3.25 and 3.14 s |

The aim for cost was a rise of under 15%, and it is 14% and 17%: not clearly met. The machine's other load moved the cost by
more than the transfers did, and the figure includes the queries that time them. Four more pairs of runs met a load average of
120 to 640, and their p99 was 3 to 34 s with or without transfers. Nothing was measured across regions or with 150
validators, where the provider's 12 more certificates a second will matter more.

A payment gains one comparison of addresses. `BenchmarkBlock/payments` gave 8.1 to 10.2 µs before and 8.0 to 9.2 µs
after, four runs each, with the same allocations.

The property test passed 60 seeds: 9,260 transfers, of which 5,085 came back, with 94 slashes and 154 successors. Five bugs
were planted: a double delivery, a refund after delivery, a lost transfer, a return left out of the books, and a status that
overlooks a return. Each failed all of its 8 seeds. `chaos` passed the audit with seeds 1 to 10, for 120 s each at 100
transactions a second, with `--ignore-pace`. Its load had no transfer that came back. Four of those seeds were run twice,
because the machine's disk filled up during the first run.

## A wrong guess

Transfers first arrived with their packet, at the start of a block. But their events are in the block's own result, which
comes last. So a transaction could spend funds before any event showed them, and a reader who replays events in order saw
an overdraft. The property test had been written with the same assumption, and reordered the events. The simulator and the
audit had not, and both failed at once. Transfers now arrive after the transactions, which also means that trying a packet
runs none of the application's code.

## Left open

- Whoever can reach the leaders' API can offer packets that carry few transfers, ahead of the honest relay's. The pool
  prefers the longer proof of one header, which stops an accident but not an adversary. [That was later shown, and mended](bugs/bare-packets-hold-back-transfers.md).
- An arrival pays nothing on its destination. That is why arrivals may fill only three quarters of its state.

## Sources

1. cosmos/ibc, `spec/app/ics-020-fungible-token-transfer/README.md` at `055ae83`.
