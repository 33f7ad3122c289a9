# A copy opened a shared account under keys that had been removed

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** Carol was removed from a treasury everywhere. She then launched a `--copy` of an older export, and took what was sent to the treasury there.

**Cause.** `firststate.Copy` kept every keychain, session, proposal and invitation.

**Fix.** A copy keeps none, and validators refuse one that does. The shared account's balance waits for an invitation. See [keys-in-a-first-state.md](../keys-in-a-first-state.md).

**Test.** `TestOnlyASuccessorIsApprovedWithAccountsKeys` and `TestACopyGivesNoAccountBackToARemovedKeyUnasked`.

**Cost.** A shared account whose home has ended without a successor cannot be opened on a copy. A key's own account goes back to its first key, so the launcher must pass `--reset-keys` if that undoes a change.
