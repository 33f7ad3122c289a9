# Checking signatures

## The problem

Every validator checks 2,000 Ed25519 signatures a second on each of 13 ledgers. A profile of one block put
that at 16 µs each, as much as all of execution: 8.2 µs to decode the two curve points, 6 µs for the sum of
multiples, and the rest hashing.

## The options

Milliseconds for a block of 2,000 from a million senders, on the quietest of three two-core virtual machines,
one run of 40 blocks each (`go test ./chain -bench Verify -cpu 1`). The other two machines were up to twice
as slow and varied more than these rows differ.

| Senders | The library's batch | One term for each key | That, and a cache of 28,000 decoded keys |
| --- | --- | --- | --- |
| Zipf 1.1, as `harbor-lab load` sends | 22.8 to 25.8 | **18.1** | 19.0 |
| Zipf 1.01, flatter | 22.3 to 23.6 | **21.6** | 20.4 |
| Uniform | 22.6 to 23.0 | 24.2 | 24.7 |

**The cache was a wrong guess.** It should have saved a quarter. But a key that is busy enough to be cached
mostly repeats within the block, where one term already decodes it once, and the 7 MB table cost as many
cache misses as it saved. It was never committed.

One term for each key stayed. It gains a fifth on steep traffic and loses about 6% on uniform traffic. It
means that Harbor assembles the batch equation itself, from the library's curve operations. The library's
single check still decides every refusal, and a property test compares the two on points of small order,
encodings that are not canonical and unreduced scalars.

## Not checking twice

An entry node checked its clients' transactions on arrival, and again in the leader's parcel. It now skips one
whose very bytes are in its pool; the id alone would not do, since it leaves out the signature. By arithmetic that
saves a node the share of the traffic that it took in: 7% for the busiest of 150, and under 1% for most. It went in
with other changes, and was not timed alone.

## Rejected without building

- **Each validator checks two thirds of the signatures.** If those who check a transaction hold over two
  thirds of the power, every quorum includes an honest checker. It would save a third. But today stealing
  from an account takes two thirds of the power, and with this it would take one third.
- **Sending the points' x coordinates**, so that nobody decodes them. It would save half, for 64 more bytes
  on a 140-byte transaction, and the library has no way to take a point in that form.
- **Curve arithmetic of our own, in assembly.** It is a second copy, for some processors only, and a carry that the two copies
  treat differently lets a forgery in or splits the validators. Once Go could express vector code, it was built after all, with a
  proof of its carries: see [vector-signatures.md](vector-signatures.md). What this page describes is now the path for other processors.
- **BLS for votes.** A certificate would be 67 bytes rather than 6.5 KB, and take 1.0 ms to check rather
  than 1.2. Certificates are a few percent of a loaded node's traffic, and with uneven stake they hold about
  30 signatures, since collectors pick the largest validators first.
