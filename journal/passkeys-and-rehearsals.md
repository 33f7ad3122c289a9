# What held passkeys and native programs back

Figures are from an Intel Xeon (Emerald Rapids).

## Passkeys

They stopped at about 6,000 a second with idle cores. The cause was the block's limit of work: a signature of P-256 counts 100, a payment 5, and its 387 bytes add room for 33. So a block is full at 8,358, which a test now shows.

That limit is for the one worker, and signatures are checked on all cores.

| Option | Verdict |
| --- | --- |
| A limit of its own for signatures | It needs another counter in the stored turn |
| Count every one as 40 | The largest block could then hold 150,000, which is 15 s of a core |
| **A transaction's first counts as 40, until the block has done 1,500,000** | Chosen, under version 7. A block holds 36,218. The worst block gains about 22,000 signatures |

A passkey's payment costs a validator 120 to 135 µs, nearly all in Go's verifier. So the limit is now the cores: validators of three held 12,000 a second, and not 16,000.

Three validators with eight cores each of an AMD EPYC were sent 20,000 a second for 7 s, with no ramp. In three runs all were saved, with a p99 of 2.7 to 3.1 s. Release 0.5.0 left 5 to 8% unsaved, with a p50 of 5 s.
So the rate holds, and the goal of a p99 of 1.5 s has not been shown.

## Rehearsals

A builder's native program tries each new transaction in a child, which asks the node for each entry over a pipe. That took 220 µs, of which the rehearsal itself is 13, and its signature was checked alone for 47 more.

Up to 256 now run as coroutines of the child. When all wait for the state, their reads cross together. That can only pass them: after any failure the child is stopped, each is tried alone
as before, and none go together for 30 s, so that set-ups can be repeated in overtime.

| Build | µs each, in the benchmark | Saved a second through one entry node, with `payments` as the builder's |
| --- | --- | --- |
| One at a time | 220 | About 4,000, by the last release's figure |
| 64 together | 60 | |
| And room for the child's garbage | 20 to 26 | 14,000 |
| 256 together, with signatures checked outside the stage's lock | 18 | 15,700 to 17,600 |

The goal of 20,000 is missed. Under load the one child needs 36 µs of processor time for each, and it and the node wait for each other in turn. A second child would overlap them, but must repeat every set-up.
Calls with one transaction each are still rehearsed alone, since one caller's runaway must not refuse another's.
