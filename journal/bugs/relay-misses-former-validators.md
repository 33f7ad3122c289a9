# `harbor relay` did not find a ledger that only former validators run

**Found by** reading, while [the relay learnt to follow moves](spare-relay-never-follows-moves.md).

**How it showed.** A consumer stopped with a double-sign in its outbox, and the validators that ran it left the set. A spare relay dialled only the present set, which never runs a retired ledger.
With the built-in relays down, the evidence did not reach the provider, though the offender was still liable.

**Cause.** The relay took each ledger's nodes from the profile, which follows the present set.

**Fix.** It adds the published APIs of validators that left the set above the horizon and after the ledger's launch. They come after the present set's, and at most 256 count. The first to leave are kept,
so that churn through the last seat cannot push out a stopped ledger's own validators. Putting them in the profile was rejected, since every command would then dial hosts that are mostly gone.

**Test.** `TestARelayBringsEvidenceFromALedgerThatOnlyAFormerValidatorRuns`, for a halted and a retired ledger. Neither gave a ban before the fix.

**Cost.** One more proven query every 10 s, and a restart of a ledger's link when its list changes. A former validator that is gone costs a failed call when its turn comes, as a member that is down does.
