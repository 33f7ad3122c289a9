# State hashing stalled on Intel

## The problem

`shorthash.sumPair` hashes two short messages at once with the processor's SHA instructions. It was tuned on AMD, and never measured on Intel.
Three reviews of release 0.3.0 ran on an Intel Xeon (family 6, model 207), and each found it by a different route: as 26% of a loaded node's profile, as a restart of 6.9 s
with a million accounts, and as a ledger that made no block for 35 s at 8,000 tx/s.

The SHA instructions have only SSE's encoding. The compiler gives every other vector instruction AVX's. While the upper half of any vector register is in use, Intel's processors
stall at each switch between the two, and `sumPair` switches over a hundred times for each block of a message.

`sumPair` uses no upper half itself. Go's runtime does: when it resumes a goroutine that it has preempted, it restores all of Z0 to Z31, and does not clear them
(`runtime/preempt_amd64.s` in Go 1.26). `GODEBUG=asyncpreemptoff=1` cured the benchmark, which confirms that. A benchmark that ends before the first preemption shows nothing.

## The fix

`sumPair` begins with `VZEROUPPER`. A preemption can then slow one call at most.

| ns a message | Before | After |
| --- | --- | --- |
| Intel Xeon, the reviews' runs | 5,820 to 11,379 | 84 to 107 |
| AMD EPYC (family 25, model 1), three runs each in turn | 52.0 to 53.2 | 52.7 to 54.5 |

So AMD pays about 2%. On the Xeon, the p99 at 8,000 tx/s on each of two ledgers fell from over 30 s to 1.1 s, and a restart from 6.9 to 1.9 s.

    GOEXPERIMENT=simd go test ./internal/shorthash -run xx -bench . -benchtime 3s -cpu 1

| Other option | Why not |
| --- | --- |
| The library's hash on Intel | 140 ns a message, and a check of the processor's maker |
| Clearing once for each batch | Not measured. It could save AMD's 2% at most, and a preemption would slow the rest of its batch |
| Timing the function in its self-test | A busy machine would then choose the slow path at random |

`TestHashingRunsWithClearUpperHalves` reads the compiler's listing, so it fails on AMD too if the instruction goes.

## The library stalls too

The guess at the end of this entry was right. In a profile of the worker on an Emerald Rapids Xeon, `crypto/sha256` took 0.84 s for 64 MB of ids. The copy before it was too long for the runtime's vector routines, so nothing had cleared the registers since the last preemption.

| After a loop that was preempted, two runs each | ms a MiB |
| --- | --- |
| `sha256.Sum256` | 80 and 96 |
| `shorthash.Sum`, which clears before each 8 KiB | 0.79 and 0.86 |

    GOEXPERIMENT=simd go test ./internal/shorthash -run xx -bench AfterPreemption

A first benchmark hashed 22 MB in a loop, and showed nothing: assembly is never preempted by a signal, so the registers stayed clean. The body's hash, the state, results, addresses and ids now go through `shorthash.Sum`.
A build without the `simd` experiment cannot clear them, and still stalls.

## The other vector code

This was checked by reading listings. No Intel machine was at hand.

- The signature code in `internal/lanes` has no SSE instruction in its inner loops, which `TestInnerLoopsHaveNoSSE` holds. So it cannot stall there, whatever a preemption leaves. It clears the upper halves as it returns.
- Go's own `crypto/sha256` mixes the two encodings in the same way. Its callers here copy or clear memory between hashes, and the runtime's routines for longer runs of bytes clear the upper halves.
  That may be why it measured 140 ns on the Xeon. It is a guess, and a profile on Intel should look there first.
