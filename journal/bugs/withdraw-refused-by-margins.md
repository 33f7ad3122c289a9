# A vote could not be withdrawn while the margins would refuse it

**Found by** an independent tester (a model), who was testing the fixes for retirement and votes.

**How it showed.** v0 voted for `retire_after=4s`. A vote for slower blocks then put that value under its margin, and `--withdraw` failed with
"setting retire_after must be at least 5.117s". Once the interval was voted back, the motion passed with v0's vote.

**Cause.** `settings vote` checked the resulting settings while it built the motion, which a withdrawal does too. The provider takes the withdrawal.

**Fix.** The check is now one of `voteCommand`'s checks, which never stop a withdrawal. `consumer upgrade` already used them.

**Test.** `TestAVoteIsWithdrawnThoughItCouldNoLongerBeCast` in cli/usertest. Without the fix it fails with the message above.

**Cost.** None. A vote with both a wrong key and an unsound value is now refused for the key first.
