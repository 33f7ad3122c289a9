# With a short deadline, a running consumer could not be read while the provider was frozen

**Found by.** An independent tester (a model), whose area was breaking the fixes for slow clocks.

**How it showed.** With right clocks and a frozen provider, a client polled a running consumer's events with a deadline of 1 s in Go, or 1.5 s in TypeScript. Each served 0 of 12 polls.

**Cause.** [The question about a successor](slow-clock-undone-says-succeeded.md) takes 1.2 s or 2 s if the provider is silent. One that the caller's deadline ended was not remembered, so the next call began it again.

**Fix.** That fix is undone for callers in a hurry. In Go, a call with under 5 s left does not ask, and a question that is cancelled counts as silence.
In TypeScript, a call with a `signal` does not ask, since a signal does not tell its deadline. Both clients now serve 12 of 12.

Asking apart from any caller, with each waiting until its own end, was rejected. One call in 5 s would still fail, and so would every call of a program that makes a client for each.

**Tests.** `TestAShortDeadlineIsNotSpentOnTheProvider`, and one in `clock.test.ts`. Both failed before.
Two tests of a slow clock had come to accept one right answer in a minute, since a busy machine may miss the 1.2 s. They now give the provider a minute, and fail at the first wrong answer.

**Cost.** The older bug is open again for those callers. Others still wait for a frozen provider once in 5 s, so a Go caller that cancels by a timer of its own, and sets no deadline, can lose that call.

## One frozen provider node

The same tester saw TypeScript call an undone payment `succeeded` with a slow clock and one frozen provider node: the search for the provider's newest block used up the 2 s.
`Lineage.endBriefly` had since given the search and the query a moment each. The tester's script now gives 0 wrong answers of 6.
