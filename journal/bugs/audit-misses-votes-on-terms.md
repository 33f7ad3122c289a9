# The audit passed a validator with too many votes on terms, or too many bytes of votes

Known from reading, since [the fix for idle votes](audit-counts-idle-votes.md). A model showed it in the harness. **Fixed.**

**How it showed.** A doctored record had the provider take a 65th open vote on a fee, a price or a gap, or a vote past 8 KiB of them. The audit found nothing.

**Cause.** The provider keeps no vote for what is already so. The audit did not follow gaps or upgrades, so it could not tell, and left all votes on terms out of its count. It never added up bytes.

**Fix.** It follows each ledger's gap and last upgrade too, and counts every open vote and its bytes. It takes the provider's word that a motion on terms was void, since it would otherwise mistake later idle votes for open ones.

**Test.** All four cases of `TestAVoteOnTermsOrOfManyBytesPastTheLimitIsCaught` failed without the fix. Each also passes the true record, with idle votes at the limit. No test has upgrades or void motions near the limit.

**Cost.** None for a node.
