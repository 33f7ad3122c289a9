# One account choked a ledger's exit

A packet took 512 transfers, and about one goes each block. A ledger let 8,192 wait, first come, first served. So one account that
sent 1,200 a second built a queue of 16 s in front of everybody, and then made their transfers fail.

## Room in a packet

The 512 came from fitting 31 consumers' packets in one block's 2 MiB. Now a packet takes 4,096, and the leader does the fitting:
it sheds proofs, the largest in turn, until every packet's log and acknowledgement fit. A receiver's own rules say how much it
takes, and the relay passes them to the prover. Otherwise a ledger that had moved would send one that had not a proof over its
limit, and that would stop the log too.

## Who may join the queue

| Option | Result |
| --- | --- |
| A queue for each destination | Not built. It changes the proofs, which ledgers on version 2 read, and the numbers that identify transfers. It does nothing for others who share the flood's destination |
| A higher fee as the queue grows | Not built. Many ledgers charge no fee, and honest transactions would fail on `max_fee` |
| A limit for each block | Not built. A slow block or an exchange's batch would fail at well under 2,000 a second |
| A limit for each sender | Not built. Accounts are free |
| One sum: all that wait, and the sender's, and the destination's | Built. Others never failed. But the flood kept its share full, and in the test with 40 senders others were still over two blocks late at the tenth block |
| **That sum, with confirmations counted more slowly than packets take** | The flood can refill only 3,072 a block while 4,096 leave. The same test has no delay left by the fifteenth block |

The wrong guess was that a share sized for a confirmation of three blocks would leave no standing queue. A confirmation often
takes two, and the rest of the share then stands in line. The pace makes that independent of the relay's speed.

A flood to a ledger that does not exist comes straight back, and would fill the way in. Its sender's share frees as soon as the
provider confirms, so the sum alone does not slow it. So a return counts against its sender and its destination for the rest of
a period of 10 s. That is a new timer, and it replaces none: nothing else tells a ledger that a transfer it sent was useless.

The provider counts an origin's transfers twice in each destination's queue, so one ledger's flood turns back no other's.

## Measurements

A devnet of four validators and three consumers, on three cores of a busy AMD EPYC. One account sent transactions of 16
transfers from the first consumer to the second for 20 s. Another sent one transfer to the second and one to the third every
0.7 s, timed from signing to a verified `delivered`. The third's blocks happened to fall 0.6 s sooner after the provider's.

| Rules | Offered a second | Left a second | To the third: median | Longest | To the second: median | Longest |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 1,200 | 892, of which 8,192 in all only queued | 14.9 s, and 1 of 29 failed | 16.4 s | 15.6 s, and 1 failed | 16.9 s |
| 3 | 0 | 0 | 1.3 s | 1.7 s | 2.0 s | 2.4 s |
| 3 | 2,000 | 2,000 | 1.4 s | 1.8 s | 2.0 s | 2.4 s |
| 3 | 10,000 | 3,154 | 1.6 s | 3.3 s | 2.3 s | 3.8 s |
| 3, packets of 400 KiB | 10,000, with memos of 64 bytes | 2,535 | 3.8 s | 4.8 s | 4.5 s | 5.6 s |
| 3, packets of 480 KiB | The same | 2,606 | 1.9 s | 4.4 s | 2.6 s | 5.0 s |
| 3 | 10,000, to no ledger | 2,097 | 1.6 s | 3.9 s | 2.3 s | 4.5 s |

## Left open

- A flood's first burst, up to 10,922, still costs others one to three blocks, and a flood that pauses can burst again. A smaller
  share would shorten that, and would fail an honest 2,000 a second where confirmations are slow. Nothing was measured across regions.
- Many accounts that flood many destinations at once cannot be told from load, and version 4 [keeps room for the other destinations](bugs/known-19-transfer-flood-fails-others.md).
- A flood costs its sender failures and their fees. On a ledger without fees it costs no money.

## Telling where a transfer is

After 100,000 returns a ledger forgets the oldest, and the client called every older transfer over, even one that still waited.
The provider now keeps an index of what it has queued. For what was queued before version 3 it answers "may wait", which is
never final. After a takeover, numbers past the successor's first state are given out again. The client compared a transfer only
with the newest successor, so after two takeovers it reported another transfer's fate. It now compares it with each.

## The rule and its limits in full

Suppose that one account offers 10,000 transfers a second. Once it fills a third of the ledger's outgoing queue, its further transfers fail, and everyone else's go on.
To decide that, the ledger adds up these for each new transfer:

- all transfers that the provider has not yet confirmed;
- those of them that are from the same sender;
- those of them that have the same destination;
- transfers that came back in the last 10 s or less: four for each of this sender's, and two for each that had this destination.

If the sum reaches 32,768, the transaction fails with `too_many_transfers_waiting`, and still pays its fee. So one account can fill a third of the
queue, many accounts with one destination can fill half, and the rest stays free for others. Fees on their way to the stakers have room of their own.

From version 4 of the rules, each destination also has places of its own, so a flood to others cannot close the way to it:

- 32,768 further places are divided equally among all ledger ids up to 32 past the newest launch. That is 963 each at first. The provider divides 8,192 in each block.
- A transfer goes whenever the counts above for its sender, and those for its destination, are each below that share. Behind a full queue, that lets about 90 a second through.
- A higher id has no places of its own, and transfers to it stop once the queue is half full. If the consumers' ids span over 32, the provider repeats the highest every 64 blocks, so that each consumer knows it.

On a devnet of four validators that share three cores of an AMD EPYC, one account sent from one consumer to another for 20 s. Meanwhile a
second account sent to a third consumer, and none of its transfers failed:

| Transfers offered a second | Sent a second | The second account's median time | Its longest |
| --- | --- | --- | --- |
| 0 | 0 | 1.3 s | 1.7 s |
| 2,000 | 2,000 | 1.4 s | 1.8 s |
| 2,000, with the longest memos | 2,000 | 1.3 s | 1.7 s |
| 10,000 | 3,150 | 1.6 s | 3.3 s |
| 10,000, with the longest memos | 2,600 | 1.9 s | 4.4 s |

The longest times are in a flood's first seconds, while the burst that filled its share drains.

| What | Limit | Past it |
| --- | --- | --- |
| Sent by one account at once | 10,922, or 3,640 in a block of the provider | The transaction fails. Send it again in a few seconds |
| In one packet, of which about one goes each block | 4,096, or 3,230 with the longest memos | They wait |
| In the packets of one provider block | 2 MiB, which is about 28,000 | Ledgers with few go first, and the others take turns |
| Queued on the provider for one ledger | 32,768, and half of that from one origin | New ones are returned. At 65,536, with returns, the provider takes no more from that ledger |
| Arriving in one block | 4,096, or 8,192 on the provider; 12,000 of the application's work; and 1,024 that a consumer sends back | They wait |
| Returns that a ledger remembers | The last 100,000 | For an older transfer that no longer waits, only the events say how it ended |

Transfers arrive in order, so a flood can delay others to the same destination. A ledger that is still on version 2 of the rules
sends at most 512 in a packet, and holds 8,192 for all senders together.

Anyone can bring a packet that leaves its transfers out. So a leader keeps the packet that proves the most beside the newest one, and a ledger takes its newest header again for transfers that it lacks.
