# The explorer called a proposal's last officer its signer, and ran keys together

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** A payment by proposal said "Signed by" with one key, though it needed two. A shared account's keys had no space between them.

**Cause.** The transaction holds only the last officer's signature, since the earlier approvals are in the state. The list of keys had no text between its links.

**Fix.** The page says "Last approval by", and points to the account's activity for the others. Keys have a space between them.

**Test.** "a shared account's keys stand apart, and a proposal's last officer is not called its signer", in `web/explorer/test/answers.test.ts`. It was written after the fix, and fails on release 0.4.0 at its first check.

**Cost.** None.
