# Signatures in four lanes

## The problem

A loaded node was to cost 1.3 times less than at `0438178`. A profile of 150 validators on a Zen 3, which lacks AVX-512,
was not flat at all: **signatures were 58% of a node**, 23 for decoding points and 30 for their sum.
[The vector code](vector-signatures.md) had passed over AVX2, for its half as many lanes and its lack of 64-bit multiplication.

But limbs are multiplied as floats, which AVX2 with FMA does as well. The only integer product is by 19, which is a shift and three sums. A
lane then takes 32 bits of each factor, and the formulas for one spread point fill four lanes exactly.

## One source for two widths

| Option | Verdict |
| --- | --- |
| Generic code over the vector's type | Not built. Go calls a type parameter's methods through a table, so none becomes an instruction |
| Eight lanes as two halves, chosen at run time | Not built. Every product would need twice Go's fifteen registers, or a branch and another layout |
| A second implementation | Not built. Its carries would need a second proof |
| **The same files twice, and `width.go` for each width** | `internal/lanes/avx2` holds generated copies, tests included. A test keeps them exact, so the one proof covers both |

AVX2 shifts 64 bits only without a sign, so the proof now also shows that no limb is negative when it is carried. `width.go` is
outside the proof. It is tested against big integers at the bounds, and four of the planted bugs are in it.

## The first version was slower than the library

On the Zen 5 where it was written, `fccb658` was 2.3 times as fast as the library. On the Zen 3 that it was written for, a node's cost **rose from 71
to 111 ms a second**. Go 1.26 passes the constant count of an unsigned 64-bit shift through one SSE instruction, and that shift is in every
carry. Zen 3 saves its vector registers at each switch between SSE and AVX, and Zen 5 showed no such cost. `6515b3d` keeps the count in a
vector, and a test reads the compiler's listing for SSE in the inner loops. The SHA-512 of the eight-lane code had the same shifts.

Microseconds a batch on the quiet Zen 3, as the median of three runs of `BenchmarkSizes`:

| Batch | 2 | 8 | 70 | 400 | 1,200 | 27 votes | 120 votes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The library | 83 | 200 | 1,579 | 7,175 | 19,318 | 583 | 2,390 |
| Four lanes, with the SSE instruction | 291 | 610 | 3,645 | 15,498 | 41,439 | 1,344 | 4,103 |
| Four lanes | 65 | 121 | 792 | 2,873 | 7,638 | 250 | 802 |

So time vector code on the processor that it is for. **No Intel processor was measured.** An emulated Haswell gives the right answers.

## The result

`scripts/one-machine.sh busy --accounts 1000000` on the quiet Zen 3, three pairs in turn. The later commit also has
[the smaller gains](third-profile.md), and all else that changed between the two.

| | A loaded node, ms a second | An idle one | p99, ms |
| --- | --- | --- | --- |
| `0438178` | 77.7, 76.4, 69.4 | 10.8, 11.0, 10.3 | 1,215, 1,223, 1,159 |
| `6515b3d` | 55.5, 49.3, 47.5 | 9.8, 8.7, 8.3 | 1,143, 1,111, 1,103 |
| Times cheaper | 1.40, 1.55, 1.46 | 1.10, 1.26, 1.24 | |

The window ends before the first snapshot, which adds about 2 ms a second to both. **A machine with AVX-512 gains none of this.**
