# An invitation outlives its keys

**Fixed.** A shared account was invited to another ledger, and its keys were then replaced at home. For a day, a quorum of the old keys could still open the account on that ledger. They then controlled
whatever it held or was paid there. In a trial, one removed key of a 1-of-2 account took a launch's 9,000 units, minted more as the issuer, and removed the other key.

## The cause

The home forgot an invitation once it was sent, and the destination alone decided how long it lasted. Neither could order it against a change of keys.

## Options

| Option | Verdict |
| --- | --- |
| The invitation lapses a day after it arrives, and an unopened account cannot be paid | Built first. It closed the first case that was found, and I wrongly took that for all |
| `account change` looks for a pending invitation on each ledger | Built second (`ead040b2`), and removed. It missed one in flight, programs skipped it, and one on a halted ledger blocked the change for as long as the halt |
| A change of keys sends a cancellation after it | Not built. The old keys could open the account between the two arrivals, and a late relay makes that gap as long as it likes |
| The invitation carries the whole keychain, and opens the account as it arrives | Not built. It has the same race while it is in flight |
| The home refuses a change for the invitation's day | Safe only if the day is counted from the sending. And a stolen key would stay for a day |
| **The home sets the deadline, ten minutes ahead, and refuses a change until then or until it hears the outcome** | Chosen |

The deadline travels in the memo, so no halt or late relay can extend it. The home waits one minute more, since two ledgers' blocks need not have the same time.
It hears the outcome in two ways: the invitation comes back, or the opening sends one unit of it home. Any transfer from the account on that ledger proves that it is open there, so no new message was needed.
In the usual case the keys are held for a few seconds.

Only a quorum of the keys may invite. Otherwise a stolen session key could put off a change of keys. Every change is refused, even one that only adds a key: that deleted the state "invited with earlier keys", and the code that showed it.

Two durations replace one. `TestKeysThatWereReplacedAtHomeOpenNoAccountElsewhere` was the expected failure, and now makes the change at seven moments of the invitation's life.

## When the home never heard

The keys stayed held for all 11 minutes in three cases.

- **The destination was a successor.** The home noted the id that the invitation named, and the unit came back under the first id of that line. Only the provider can match the two.
  The unit's memo could have named the id, but then any key on a third ledger could end the hold. So the destination returns an invitation that does not name its line's first id, as the provider does with a decree. `account invite` uses that id.
- **The account was open there already.** Such an invitation now comes back too.
- **The account was frozen, so the unit could not leave.** This stays. The error had told the owner to open an account that was open. It now says that the home has not heard, and that any transfer from there to the account itself ends the hold.
  Letting the unit through would make a third exception to a freeze. A notice without funds would pass, but a provider still on version 4 of the rules would report its sender as tampered with.

## What stays

Once the account is open on a ledger, [that ledger keeps its own keys](../accounts-with-several-keys.md), and the owner replaces them there too.
