# Signatures in vector lanes

## The problem

Signatures were 41% of a loaded validator's 1.3 cores, and 45% of an idle one's. [signatures.md](signatures.md) had taken
the library as far as it goes, and turned down arithmetic of our own because it would be assembly, and a second copy whose
one wrong carry lets in a forgery. Go 1.26's `simd/archsimd` removed the first objection. Most of the work went into the second.

## The result

Microseconds a batch, through `chain.VerifyAll` and `VerifyVotes`, on one thread of an AMD EPYC (Zen 5) that other
work kept overloaded. `5d3b21d` and `d645fdf` ran in turn, nine times. `go test ./chain -bench Sizes -cpu 1` with
`GOEXPERIMENT=simd` compares the same two paths.

| Batch | `5d3b21d` | Vector lanes | Times as fast: worst pair, **median**, best |
| --- | --- | --- | --- |
| 1 | 41 | 41, by the library | 0.9, **1.0**, 1.4 |
| 2 | 91 | 54 | 1.4, **1.6**, 2.2 |
| 8 | 251 | 83 | 2.3, **2.8**, 4.0 |
| 20 | 595 | 159 | 2.1, **3.4**, 4.2 |
| 70 | 2,001 | 460 | 3.2, **4.2**, 5.7 |
| 200 | 4,517 | 1,125 | 2.8, **3.7**, 5.7 |
| 1,200 | 22,768 | 5,795 | 3.1, **3.8**, 5.1 |
| 2,000 | 36,681 | 10,324 | 2.8, **3.5**, 4.4 |
| 1,200, from senders drawn by Zipf 1.1 | 19,715 | 4,811 | 3.6, **3.8**, 7.1 |
| 27 votes, keys known | 599 | 183 | 2.7, **3.3**, 3.8 |
| 120 votes, keys known | 2,842 | 608 | 3.6, **4.5**, 9.9 |

The goals were 3.5 for a block and 2.3 for a certificate. **The gain needs AVX-512.** Both quiet machines that we took for
these timings ran at the old speed, and the one that we examined was a Zen 3, which lacks it. That is how we learned to read
`harbor version` before a benchmark. Nothing was measured on Intel, whose 64-bit vector multiplication is slower.

**The roofline.** A signature by a new key takes 63 vector squarings of about 110 operations for its two square roots, 55
multiplications of about 150, and 1,000 shuffles: 16,000 operations. A loop of 16,000 independent ones took 1.55 µs at best, when a
signature took 3.6 to 4.1. The rest is loads and moves: Go uses 15 of the 32 registers and one of the three forms of multiply-add,
and cannot name the 52-bit integer multiplier, which would need about half the operations.

## The design, and what each part gained

| Choice | Against | Gain |
| --- | --- | --- |
| Limbs multiplied as floats, eight elements at once | The library | The bulk: 3.8 for a block in the prototype |
| A lane takes 16 adjacent bits of each factor, and the last 240 doublings spread one point over four lanes | The prototype, where lanes took adjacent digits and all 252 doublings were eight wide | Not timed alone. By count, about 800 multiplications of fixed cost for 1,900. It also allows digits of 5, 5 and 6 bits |
| Digits of 5, 5 and 6 bits for 47 to 400 signatures | Digits of 8 bits | 325 µs for 481 at 70 signatures, and 731 for 829 at 200 |
| Tables of multiples for up to 46 signatures | Buckets with digits of 2 to 4 bits, in `337d1b2` | 42 µs for 63 at 2 signatures, 67 for 91 at 8, and 155 for 172 at 27. Above 46 they lose: 991 for 731 at 200 |
| A validator's key kept decoded, with 2^128 times itself | Decoding it each time | 122 µs for 181 at 27 votes, and 374 for 488 at 120 |
| Stores between the columns of a product | 26 and 13 instructions that spilled registers, in `53262d0` | 4 to 7% of the median, with one pair of twelve 1% worse |

Rows three to five are the best of about ten short runs. One signature alone stays with the library, which takes 29 µs to the lanes' 41.

The spills were found by calling one multiplication at eight depths of stack. It took 23 ns at seven of them and 19.5 at the
one where the frame happened to lie on a cache line. Aligning the stack was the first idea, but every caller has another depth.

A factor of a full 128 bits seemed to need a seventeenth signed digit, and the prototype settled for 126. Drawing the
digits themselves, and letting the factor be negative, gives 2^128 values at no cost.

AVX2 [came later](four-lanes.md). Not built: sending each point's x, which gave 5.6 in the prototype
for up to 64 more bytes a transaction.

## Why a wrong answer is unlikely

| Danger | What stands against it |
| --- | --- |
| A limb overflows for one input in 2^40, which an attacker finds and no test does | `field/proof_test.go` compiles the real `arithmetic.go` against symbols. Each rounding is an unknown with a range, and each result must equal the right polynomial modulo p, within its bound. Two types keep callers inside what was proved |
| The compiler or the processor errs | Tests at the bounds against big integers, and a self-test of 2.6 ms before first use |
| The paths differ on odd points | RFC 8032's, ZIP-215's and ed25519-speccheck's vectors on every path, 27,000 pairs of odd encodings, and fuzzing against the library |
| A good signature is refused | The library's single check decides every refusal. If it clears a batch that the lanes refused, the process stops using them |
| The checks themselves are blind | Nineteen planted bugs, each with the checks that must find it |

The proof covers the field's products and carries. The scalars, the curve's formulas, `Judge` and the moves between lanes are only tested.

**The proof is stricter than the truth.** One planted bug moved a magic number, and the proof refused it while no test
could. It was no bug: the proof does not know that a square is never negative. The number was moved further, to where limbs at their bounds do go wrong.

## After a batch fails

A failed batch was checked again one by one, so a single forgery cost over three times the batch. Halving is better for few
forgeries and far worse for many, so the halves are paid from a credit, which parts that hold refill. Milliseconds for 1,200:

| Forgeries | Zen 5: before; lanes | Zen 3, the library's path: before; now |
| --- | --- | --- |
| One | 80; 18 | 66; 51 |
| All | 83; 72 | 66; **87** |

So on the library's path the worst case is a third worse, and needs many forgeries where one was enough. A block's check stops at the
first forgery. It used to stop at the failed batch, so a refusal can now cost it two batches more; that is the price of leaving every refusal to the single check.

## The review

A model that had not written the code went through `internal/lanes`, `internal/shorthash` and their callers line by line, and
derived the bounds of `scalar.go`, `digits.go` and `Judge` again. This was no audit by a cryptographer.
**It found no input on which the vector code and the library disagree.** It found four other faults.

**Blaming a peer cost up to sixteen batches, where a comment promised three.** The engine halved the peers' groups, and `chain`
halved each failed half again. The test counted only the outer halving. Now there is one search, which skips the rest of a group
at its first forgery. These are the worst of 150 placings among 64 groups of 32, in batches' worth of work. They are
counted in a model and not timed, with 41 µs for a single check and 5 or 19 for a signature in a batch.

| Forgers | Lanes: before; now | The library's path: before; now |
| --- | --- | --- |
| 1 | 5.1; 3.0 | 5.0; 3.0 |
| 2 | 7.1; **10.0** | 6.9; 4.1 |
| 8 | 11.2; 10.0 | 10.7; 4.1 |
| 64 | 15.8; 10.0 | 14.3; 4.1 |

Two forgers can now spend the credit, and the rest is checked one by one. No number of them can do more, and each is
dropped for it. Letting good single checks earn credit seemed the cure, but left every 10.0 as it was.

**`make build` failed under Go 1.27,** which renames a load that `digits.go` used. `shorthash/go127.go`, which nobody had compiled, was
right. The vector code's tests now pass under 1.26.8 and 1.27.3, and `make` gives any later Go the library's path.

**Eleven of 29 new planted bugs passed every earlier test of their packages.**

| Bug | Why no test saw it |
| --- | --- |
| The test for the neutral point without x = 0, or without y = z | After the cofactor, only a fault in the arithmetic leaves a point that meets just one |
| A seed of two bytes; a factor with equal halves; factors of 16 bits on the library's path | Weak factors look random, and refuse every forgery that was not made for them |
| A signature left out at the edge of a batch, in two ways, or past the 1,024th | No forgery stood there |
| Two keys that differ in the sign bit share a term | A flipped bit also changes the hash, so the batch failed anyway |
| S compared with the order plus one, or with 2^252 | No vector has an S so near the order |

Tests now find all of them. `sum_test.go` also chooses digits, which no signature can, and makes equal, opposite and small points meet in a bucket.
One of the first fifteen planted bugs, a lost carry of a sum of scalars, had been found only by luck, and now always is.

**Nothing showed that `shorthash` runs without AVX-512.** The emulated processors lack the SHA instructions, so they never reach it, and a
compiler that chose one AVX-512 form would have killed every node on a Zen 3. Neither Go does, and a test now reads the compiler's listing.

What held:

- In the built program, vector instructions occur only in functions behind the check of the processor, and in no initialiser.
- The proof compiles the `arithmetic.go` that runs. All other code only moves or negates limbs, or sets them from bytes or small constants.
- The floats are whole numbers, and nothing multiplies them but the fused operation. The proof assumes rounding to nearest, which Go never changes.
- Spare lanes repeat a real point or are never read, and a pooled batch carries nothing over, even from a refusal halfway.

## The commands for each check

- Its tests are skipped on a processor that lacks the instructions.
- The code for AVX2 is mostly generated from that for AVX-512. After a change to `internal/lanes`, run `make generate`.

| Check | Command |
| --- | --- |
| A proof that every product and carry of the field arithmetic is right, for all inputs. It runs on any processor | `go test -tags limbproof ./internal/lanes/field` |
| The public vectors of RFC 8032, ZIP-215 and ed25519-speccheck, on the vector code and the library | `go test ./chain ./internal/lanes/...` |
| Fuzzing against the library | `go test -fuzz Library ./internal/lanes/edwards`, and the same in `avx2/edwards` |
| Planted bugs, which the other checks must find | `go test -run Planted ./internal/lanes/edwards -planted` |
| A devnet with half its validators on the vector code and half on the library, and the program on older processors, if `qemu-user` is installed | `go test -run 'VectorPath\|OlderProcessors' ./cmd/harbor` |
