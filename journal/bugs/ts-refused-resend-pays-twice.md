# A resend during a halt was refused, and the manual said to sign afresh

Found by an independent tester (a model), in the area `web`.

**How it showed.** A payment waited in a node's pool when the lease ran out. The program restarted and sent the bytes again, got `halted`, waited for the expiry as the manual said, and signed
afresh. The ledger had resumed and saved the first.

**Cause.** There were three. `Door.Check` refused a transaction that its own pool held. Both clients ended after two refusals, though a third node might hold it. And the manual took
the expiry for the answer, when it only makes the answer final.

**Fix.** A halted node accepts what it holds. Both clients report `halted` only after asking every node that works, since a halt keeps pools as they are and only the holder
knows. The manual says to send the same bytes again after the expiry.

Treating `halted` as a passing refusal was the other option. It makes every payment to a halted ledger wait out its lifetime, and hides the cause.
A holder that is unreachable during the resend still leaves a refusal, which is why the manual's rule is needed.

**Tests.** `TestAHaltedNodeDoesNotRefuseWhatItHolds`, `TestAHaltIsNotReportedBeforeEveryNodeIsAsked`, and "a halt is reported only when…" in `web/client/test/failover.test.ts`.

**Cost.** A payment to a halted ledger asks every node of the profile before it fails. No format changes.
