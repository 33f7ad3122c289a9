# A passkey could spend without its PIN, and from other hosts

**Found by.** An independent tester (a model), in the area `web`.

**How it showed.** In Chromium's virtual security key, somebody who could not unlock the key paid with a touch. So did a page on a subdomain.

**Cause.** WebAuthn leaves it to the verifier to demand the flag for verification and to check the origin. The ledger did neither, and knew nothing of a passkey but its point.

**Fix.** `Passkey.create` demands verification, and returns a bound key, which holds the hash of its origin. Nodes and both clients take its signature only with that flag and from that origin. See [bound-passkeys.md](../bound-passkeys.md).

**Test.** `TestABoundPasskeySignsOnlyWhenUnlockedAndOnItsOwnSite`, `TestEarlierRulesTakeNoBoundPasskey` and `passkey.test.ts`. No real device was tried.

**Cost.** A new passkey needs version 6 of the rules, a device that can verify its user, and an origin that stays. Each check decompresses a point, which was not timed. A payer's program of 0.4.0 takes its signature for a bad one. Older passkeys stay as weak as they were.
