# Five commands misled in small ways

**Found by.** An independent tester (a model).

**How it showed.**

1. In a table with semicolons, `5,0000` paid 5.
2. An officer that had replaced its own account's key could give no early approval.
3. With its output on a full disk, `pay` paid, exited with 1 and named no transaction, so a retry would pay twice.
4. A batch of 2,000 rows in a paused currency paid nobody, and spent 20,000 on fees.
5. `tx inspect` showed a proposed payment only as bytes.

**Cause.**

1. Only three digits after the mark counted as a possible group.
2. The command took the signing key's address for the officer.
3. A failure to print was returned bare.
4. A batch checked the funds before it began, but not the issuer's bans.
5. The decoder did not look inside a proposal.

**Fix.**

1. Three or more decimals are refused.
2. The new key approves from the officer's account. It still cannot give the last approval.
3. Every command that has had a transaction succeed names it, if its output then fails.
4. A batch is refused if the currency is paused or the sender is frozen.
5. The proposed operations are shown below the proposal, and as `proposed` in JSON.

**Test.** `TestCommandsSayWhatTheyDidAndSpendNothingInVain` failed without each of the last three.

**Cost.** One more query for a batch in any currency but the provider's. A pause that begins during a batch still costs the fees of the rows that follow.
