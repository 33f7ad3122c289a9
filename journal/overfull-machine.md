# 1,950 nodes on one machine: a collapse that fed itself

`5d3b21d` ran `scripts/one-machine.sh full` at 0.8 to 1.0 blocks a second. The new engine [sometimes stopped for good](half-the-cost.md#1950-nodes), and with vector
code on an idle 32-core Zen 5 it did so in the one run that it had, and in two more with part of the cure. The simulator and 150 separate machines never showed it.

| One run each, every row with the changes above it | Up in, s | Under load |
| --- | --- | --- |
| `09ad575` | 60 | 961 of 25,350 saved. 2,850 runnable threads, 7 GiB in socket buffers, and 12,700 new connections a second |
| No limit of 5 s on unacknowledged bytes over loopback; and, dropped from the last row, more patience after slow blocks | 52 | Links hold, but socket buffers reach 12 GiB. Stopped early |
| About 16 validators answer a status with certificates, where all 149 did | 38 | Buffers still grow, to 5 GiB in 20 s, with 2,500 runnable threads. Stopped early |
| Patience, questions and repeats wait as long as the machine's run queue suggests | 39 | **All saved, 0.97 blocks a second, p99 1,983 ms,** 12 MiB in buffers. The audit passed |

**The cause.** To notice that it is cut off, a node whose certificate is overdue asks every validator that it has not heard from. The first engine asked one peer.
Here that is 290,000 questions, and each answer brought votes and up to three certificates of about 7 KB. The machine needed seconds for them, so every ledger's next
certificate was overdue too. The kernel then ran out of socket memory and dropped packets, 335,000 links ended for want of an acknowledgement, and their handshakes took what was left.

**Wrong guesses.** That the handshakes were the cause: they were the last link of the chain. That patience learnt from slow blocks would do: it learns only from blocks that end,
and in a collapse none does. The kernel's count of runnable threads is known at once.

**Not known.** The last change was not run without the two before it, nor without AVX-512, nor more than once. The wide runs came before all three. A validator with 13 nodes on
two cores may pass the threshold when all wake together, and would then skip a dead leader later.

**Since then.** Nodes [ask a few peers at a time](a-way-round-a-cut.md#questions-a-few-at-a-time), and the last two changes of the table are gone.
