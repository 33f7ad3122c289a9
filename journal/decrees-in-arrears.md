# Refused decrees are repeated beside new ones

**Problem.** Under version 5 of the rules each destination had one cursor, `Told`, which meant both "sent" and "taken". A refusal moved it back. Testers (models) showed four bugs from that:
[a pause behind freezes](bugs/pause-waits-behind-freezes.md), [an end of a pause that never arrives](bugs/unpause-stuck-behind-freezes.md),
[a pause that a full ledger refuses](bugs/pause-refused-by-full-ledger.md) and [a warning that comes and goes](bugs/asset-show-hides-refused-freeze.md).

**Design,** under version 6, in `app/arrears.go`. `Told` only rises. Each block sends a destination, in this order: a forbidding, the newest pause or its end, new rulings, repeats, an allowance and an echo.
The order of rulings does not matter, since a decree carries its ban's present state.

| Question | Options | Choice |
| --- | --- | --- |
| What to remember of refusals | Each refused ruling: exact, but up to 64 entries for each frozen account. One second cursor: refusals pull it back during a pass, so it never reaches the end, which is the old bug again for an unfreeze that once met a full queue. Two spans | Two spans: the pass under way, and what has come back for the next. Rulings between two refused ones are repeated for nothing |
| When to drop the warning | After a quiet time: false while relays are down. By a look at the destination in `asset show`: leaves the query and the explorer wrong. By an echo | An echo, which is a decree that the destination always sends back |
| The rate | 256 a block for each destination: 64 of them would need four packets a block. 256 shared, as before | 256 each, and 1,024 in all. With 2,000 transfers that stays under the 3,072 which a packet confirms |

These were weighed by reading. Only the chosen design was built.

**The echo is a new message, and replaces none.** Only refusals ever came back to an issuer, so nothing could tell it that a decree had been taken. An echo is sent only to a destination that has refused something.

**Limits.** A destination that is still on version 5 swallows the echo. Its warning then stays until the issuer's next ruling or allowance after that ledger has moved.
One urgent freeze still waits behind a long list, at the rate above.
