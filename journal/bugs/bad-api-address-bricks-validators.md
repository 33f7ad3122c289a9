# One validator's mistyped API address kept every validator's nodes down

Found by an independent tester (a model), in the area of operators.

## How it showed

A validator with a stake of 1 published `[:1]:26100` for `[::1]:26100`. Within ten minutes every supervisor had copied it into its own
`profile.json`, and then refused to read that file. No node that crashed came back, no command worked, and `network export` wrote a file that `network join` refused.

## The cause

Two checks disagreed. The provider took any hexadecimal digits, colons and dots in brackets, and `url.Parse` takes only an IPv6 address.
`Profile.Follow` knew of that, but the supervisor's renewal, `network export` and the first profile did not go through it. And a profile was checked when read, never when written.

## The fix

| Where | What it does now |
| --- | --- |
| `network.apiURLs` | Leaves out what makes no URL. Every path from a published address to a profile goes through it |
| `Home.writeProfile` | Stores nothing that the home would refuse to read, whatever the source |
| `home.MendProfile` | Drops such an address from a profile or a network file as it is read, so spoilt homes start again |
| The commands, and the provider from version 4 of the rules | Refuse it, for peers and for the API |

Dropping every bad URL on reading was considered. It would hide a user's own typo in `profile.json`, so only what a validator could have published is dropped.
`CheckAddress` stays as it was, since old blocks pass through it. `validator.toml` is not checked more strictly, or the validator with the typo could no longer start.

The other published values that a start reads were checked by reading: a peer address is only ever dialled, and names and settings pass the same checks on the provider as in the home.

## Tests

`TestOnlyPublishedAddressesThatMakeAURLReachAProfile`, `TestBracketsThatHoldNoIPv6AddressAreRefusedOnlyUnderTheStrictRules`, and on real
processes `TestAHomeThatStoredAMalformedPublishedAddressStillWorks`. Each fails without the fix.

## The cost

None in speed or format. An address that was published before version 4 stays on the provider until its validator replaces it.
