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
- Many accounts that flood many destinations at once cannot be told from load, and version 4 [keeps room for the other destinations](bug-known-19-transfer-flood-fails-others.md).
- A flood costs its sender failures and their fees. On a ledger without fees it costs no money.

## Telling where a transfer is

After 100,000 returns a ledger forgets the oldest, and the client called every older transfer over, even one that still waited.
The provider now keeps an index of what it has queued. For what was queued before version 3 it answers "may wait", which is
never final. After a takeover, numbers past the successor's first state are given out again. The client compared a transfer only
with the newest successor, so after two takeovers it reported another transfer's fate. It now compares it with each.
