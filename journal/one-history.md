# One random history for all that the provider does

## The problem

Stake had a property test, and so had transfers. Both passed while the payout queue and the transfer queue had one
name, because no history had both. Nothing checked what a client says, and most queries were never asked.

## The design

The test of transfers is gone, and its model is part of [the one of stake](cross-chain-model.md). Three choices mattered.

- **Every balance comes from what users signed.** The model decodes each block's transactions, says how each payment, transfer and
  launch must end, and keeps a purse for every account, those without a key included. A return must have a reason that
  the model knows of. The old test excused any return to a ledger that had ever been retiring.
- **A takeover may start from an earlier block.** The model then undoes what followed: payments vanish, arrivals are in flight
  again, and some transfers never left. At first no history had one of those, since the provider had always read
  the ledger to its end. Now half of the retirements also cut the ledger's relays.
- **The clients are the real ones, through the real API.** Calling `Sightings.Locate` directly is far cheaper, but would have left
  out the routes, the cursors and the names, where most wrong answers were. So each step tracks one transfer and reads one line's
  deposits. That is about half of a seed's 4 to 9 s of one core, as the machine is idle or busy.

The client reads the wall clock, and a history jumps by days. In the future no ledger looks silent, so a reader never asks for a successor. In
the past no set looks liable, so a lagging consumer cannot be verified. The history is in the past, and each visit makes a new client that
meets the headers in the order of their sets. The test therefore says nothing of trust in old sets, which `client/liable_test.go` covers.

## Result

Seeds 1 to 150 agree with the model. They have 56,152 provider blocks, 8,261 of them under earlier rules, and 160,481 consumer blocks, with 736
penalties, 15,044 payouts, 825 takeovers, 18,320 deliveries, 9,784 returns and 192 transfers that never left. The client tracked 58,161 times,
and read 17,545 deposits. The histories found no fault in the product. An earlier run of 160 found two in the model, which knew too
few reasons for a return: a successor may start on older rules than its predecessor had, and a destination may launch while a transfer is on its way.
When fee credit came, its query failed the test until the model knew sponsors.

`make planted` plants 15 faults for it. Twelve fall to the first seed, and the others by the third.
My first plant of a payment to `chain.Abroad` passed 16 seeds: the bank refuses that address a second time, so it was no fault.

Eight more need thousands of transfers, a full state or a restarted node, and are planted for the tests that their fixes came with. The
faults of the command line are left to `cli/usertest/takeover_test.go`, and those of the explorer to `web/explorer/test`. I planted one of those
once, an approval that compares nothing, and it was caught.

The model is exact for the amounts and the ids of every answer. It only bounds a withdrawal's `latest`, and has no votes but retirements.

## Trying to break the third rules

I had written none of them. Three attempts succeeded, all found by reading.

| What broke | Now |
| --- | --- |
| **An offender could crowd out the evidence that it feared.** The argument for 16 heights a block counted only those *below* the real one. The heights above it cost nothing to an operator that has withdrawn, and 20 days of them fill a pool for 30 hours. So evidence that came to light in the last seventeenth of its time had to win a race for every node's pool | In a full pool an older height displaces the same signer's newest, and a signer with few pieces displaces one with many. Only older heights keep a piece out, which is what the argument assumed |
| **A node called evidence redundant while it was only pooled.** A relay forgets what is redundant, so its second offer dropped the copy that it kept in case the pool lost it. Displacing would have made that matter more | A copy of pooled evidence is taken |
| **A forestalled launch outlived its rival by a block,** if it was the older. A transfer to its id then reached the successor, and was in flight for ever in every answer | It lapses in the rival's block |

These held.

| Attempt | Why it fails |
| --- | --- |
| Filling a consumer's 128 heights | Evidence of the last 64 blocks passes, and any other can go straight to the provider |
| Withdrawing or redelegating ahead of a sweep | The horizon stays at the sweep's lowest height, and a lot that has moved keeps its origin until the horizon passes it. An instalment empties the lots that could move again |
| Payouts from holdings of many lots | 2,000 visits to 200 holdings of 500 lots took 75 to 150 ms on a busy machine. The block that queued only 200 of them took 120 ms, so a payout amplifies nothing. A bound by lots would let such holdings delay everyone's payout |
| Naming an honest validator as a block's leader, to forge a witness | A fresh proposal must name the leader of its round |
| Trying many draws for a run of turns, not for a share | With 45 of 150 equal names, 100,000 draws raise the longest run from 4 blocks to 13, and the share to 30.6%. Leaving anyone out for good still needs witnesses with a third |
| Forcing a new draw | A minority can move at most a third |

One thing is as [fair-turns.md](fair-turns.md#downtime) admits, but a little cheaper. Among 150 equal validators, one can miss nearly a whole window and then
attend one block in 50 until it has its 5%. By my arithmetic that is 1.4% of all blocks. Counting witnesses across attendances would stop it,
and would also report a validator that has just been repaired, so I left it.

## Tests that the third rules had eased

Of those changed in `internal/crosschain`, `internal/lab/audit`, `client` and `internal/node/server`, four had lost something without need. The audit's
history of a raise no longer fixed the amount burned. No long downtime window was shown to leave the state alone. Only a receipt with a memo was
still tampered with. And any return for the first rules was excused if the destination had once been on them. All four are checked again.
