# Packets without transfers held back those of the honest relay

Known from reading: [the design of transfers](../transfers.md) left it open. A model showed it on real programs.

**How it showed.** On a devnet of release 0.2.0 with three consumers, a small program brought each new header to every node, without its transfers. Of six transfers, one each way for each consumer,
five took under 1.5 s. The one from tessel to the provider had not arrived after 30 s. Which ledger is hit depends on where its blocks fall between the provider's.

**Cause.** There were two.

1. A pool kept one packet from each ledger, the newest. A supervisor's relay brings its packet as its validator's turn begins, about 700 ms before the block opens. Any newer header in that time replaced it.
2. A consumer took each header once. So whoever was first with each, by however little, used it up. This was shown only in the harness.

**Fix.** A pool keeps the newest packet, and before it an older one if that proves more (`mempool/packets.go`). Proofs are compared after trimming, so padding gains nothing. Under rules 4 a consumer takes its newest header again for transfers or
confirmations that it lacks (`consumer/again.go`), as the provider always did. It checks the certificate as for any packet, and never counts such a packet as a hand-over. A block's packets share one pace of confirmations.
With the fix, all six transfers arrived within about a second, in two runs.

| Other rule | Why not |
| --- | --- |
| Every packet must prove its transfers | Updates would wait for transfers. A step through a backlog has no state to prove them from |
| Prefer the longer proof to the newer header | A stale packet could then keep out updates and acknowledgements |
| Let a bare packet wait a block | It delays every update that has no transfer with it |

**Tests.** `TestNoNewerPacketPushesOutOneWithMoreTransfers` for the pool. `TestWhoeverBringsEachHeaderFirstHoldsBackNoTransfer` for the consumer, where nothing arrives under rules 3. The audit, the witness and the cross-chain model
allow a repeated header only with a proof of transfers and within the lease.

**Cost, and what is left.** A block may hold two packets from one ledger, and so check one more certificate. A leader whose own node of the sending ledger is behind the header that was applied still brings nothing in its turn. The next leader does.
