# With a fast clock and the provider down, a payment was saved and `pay` never returned

**Found by.** An independent tester (a model), whose area was breaking the clients' fixes.

**How it showed.** With a clock 7 s fast, `pay`, `tx show`, a batch's rerun and TypeScript's `send` still ran 84 s after the provider was back. The payee had the money, and `--json` had printed no id.

**Cause.** The wait for a ledger's next block ended once the newest was under 5 s old, or over 15 s. By that clock every block was 7 s old. The loop was older, but
[the check for a takeover](undone-payment-says-succeeded.md) had put it behind every success.

**Fix.** `watch`, in both clients, ends after the same 15 s by a monotonic clock. It also notes that the height has risen, which needs no clock. A node could feign that with a stopped ledger's
last blocks, so it counts only once the provider has proved silent, and never for a block that seems over 15 s old. The error of an undone `Send` now has the transaction's id, as an undecided one had.

**Tests.** `TestAWrongClockNeedsNoProviderOnARunningLedger` and `clock.test.ts`. Both failed before.

**Cost.** With a wrong clock and a frozen provider, a success waits for the client's patience, 10 s. With a clock over 15 s fast and the provider down, it is still `unchecked`; the message now names the clock.
