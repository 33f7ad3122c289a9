# A consumer that halts because the provider is down answers no read, though all its nodes are up

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise, new in 0.4.0. docs/upgrading.md and journal/answers-about-blocks-given-up.md admit it. docs/promises.md and docs/cross-chain.md still promise the reads, and docs/known-issues.md does not list it.

**Promise:** The manual: a halted consumer "answers reads, while over a third of its power is in touch".

**Trigger:** the provider stalls for a `trust_period`, which is the plainest cause of a halt. Here two of its four nodes are killed.

**Expected:** `harbor balance bob --ledger quill` gives the balance.

**Got:** it fails after 12 s: "the answer is from block 11, which may have been undone". So does the same command with the ledger's id and `--node`, and `harbor query`. The lease had ended seconds before, and `maturity_period` was 5 days.

**Cause:** `fromKeptBlock` (client/undone.go) demands the provider's word as soon as the lease has ended. But a ledger is retired only a `maturity_period` after its last lease, as that journal entry says. So for those five days no block can have been undone, and the read is refused for nothing. The journal says that both clients follow this rule; TypeScript was not run.

**Suggested fix:** let an answer stand until its lease's end plus `maturity_period`. The proof already covers the cell that holds both (`consumer.LeaseEndOf`). Allow for a vote that has shortened the period unseen. Then say in the promise what remains.

**Repeats:** 2 of 2 on real processes. With `--control`, stopped relays cause the halt, and the balance comes at once.

**Open.** `bugs/run halt-without-provider-answers-nothing` shows it, and is expected to fail. No fix has been tried.
