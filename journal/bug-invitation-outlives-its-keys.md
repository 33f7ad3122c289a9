# An invitation outlives its keys

**Open.** A shared account is invited to another ledger, and its keys are then replaced at home. For a day, a quorum of the old keys can still open the account on that ledger. They then control
whatever it holds or is paid there. In a trial, one removed key of a 1-of-2 account took a launch's 9,000 units, minted more as the issuer, and removed the other key.

## What was tried

- An invitation now lapses after a day, and nobody can pay an account that is not open. That closed the first case that was found, but not this one.
- `harbor account change` refuses to remove a key while it sees a pending invitation. It cannot see one on a ledger that is silent, and a program that calls `SetKeys` skips the check.

## What is left to try

The home could note when the account last sent an invitation, and refuse to remove a key until that one has been used or has lapsed. That delays the removal of a stolen key by up to a day.
Or a change of keys could send a cancellation through the transfer queues, as [an issuer's decrees](issued-currencies.md#freezes-on-other-ledgers) go. The old keys could still open the account before it arrived.
Neither helps once the account is open, since [each ledger keeps its own keys](accounts-with-several-keys.md).
