# One frozen node of the provider hid a takeover from TypeScript

Found by an independent tester (a model), in the area of the clients.

**How it showed.** With a slow clock and one frozen provider node, `send`, `verifyReceipt` and `events` accepted an undone payment, in 12 of 12 calls.

**Cause.** The brief question about a successor spent its 2 s on finding the provider's newest block.

**Fix.** [The fix for readers with a wrong clock](wrong-clock-events-never-end.md) had mended that look-up while the tester worked. Its script then gave no wrong answer in six calls.

**Test.** "A frozen node of the provider hides no takeover from a slow clock", in `ending.test.ts`.
