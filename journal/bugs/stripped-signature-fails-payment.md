# Anybody could fail a quorum's payment, if one officer also had a session

**Found by.** An independent tester (a model), in the area `leads`.

**How it showed.** A copy of the payment with only that officer's signature was sent first. It counted as the session's, and failed over its budget. The whole payment has the same id, so it got that receipt.

**Cause.** What is signed does not say under which authority, and an id does not cover signatures.

**Fix.** Under version 6 of the rules, a key of an account that needs several has no session there. `harbor-grant` refuses it, and one that was granted earlier is neither honoured nor listed. A mark in the signed body was rejected, since no session's program of 0.4.0 writes it.

**Test.** `TestAnOfficersSignatureAloneNeverCountsAsASessions`, also across the move from version 5.

**Cost.** Such an officer needs a second key for its session.

**What remains.** Whoever holds a session's private key can still sign a body that it has seen, if the session allows its operations, and so fail it. Each try costs the session a fee, and it cannot stop its own revocation. That is [an open bug](session-key-fails-quorums-payment.md).
