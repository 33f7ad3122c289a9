# Telling an operator that the clock is wrong

A validator whose clock was 60 s off refused every proposal. It still added its commit to each certificate, so it had missed nothing, and said that it was signing.

## Where the others' time comes from

| Source | For | Against |
| --- | --- | --- |
| The times of final blocks | No new bytes, and a quorum has checked them | Only good to `clock_allowance`, so the warning comes too late. A stalled ledger looks like a clock that is ahead, and a stall is when it matters |
| A time in each vote or status | Fresh at every block | One way only, so a queue looks like a slow clock. Votes go to collectors alone |
| **A time in each pong** | The round trip bounds the error. It works while the ledger is stalled | Pings are two minutes apart |

Only the last was built. Its drawback is met without more pings in the usual case: a reading is kept with the monotonic clock beside it, so a
step of the node's own clock shows at once, and makes it ping everyone. A peer that is pinged pings back. A machine that has slept
looks like such a step, so the step counts as error, and raises no warning until it has been read again.

## Who is believed

A median of all the power can be hidden: a wrong validator with 25% and liars with 30% outvote the rest. So the warning needs over a third
of the power, which liars lack, and more than the other peers that were heard, which liars cannot prevent. A property test checks both. It follows that
a follower, which links to eight validators, is seldom warned, and that when half of the clocks are wrong both halves are.

The warning comes at a quarter of the allowance. On a devnet, nodes with clocks 60 s behind, 60 s ahead and 1 s ahead each named the error to within 2 ms,
within 5 s of their start. Another validator that was asked reported nothing.

## Users

A slow clock signs transactions that have already expired, and the refusal said only that. The client now compares its clock with the refusing
node's newest block. It does not correct the expiry: a node that lied about the time could then get a transaction that stays valid long after its sender gave it up.
