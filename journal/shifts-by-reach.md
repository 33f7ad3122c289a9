# A shift goes to the host that reaches more

[Shifts](shifts.md) moved on symptoms: silence, loneliness, loss of touch and falling behind. A stall hides the last three, since a holder whose vote is needed cannot fall behind.
Now a host says whom it could vote with, its *reach*, and the roster compares the two.

| The host | Its reach |
| --- | --- |
| Hears no validator, has a hung disk, or has a clock that breaks voting | Nobody. Any other host takes over, after two beats |
| Waits for an overdue block | The power of its own validator and of those who answer it. All quorums are equal |
| Gets its blocks | Not counted |

If no host reaches anybody and the ledger stands still, they take turns: 10 s, then twice as long each time, up to five minutes. Only the host on shift always listens, so a turn may be all that a host lacks.

Reach replaced the rule for a lonely holder, and the rule by which a standby that lacked a quorum dialled eight more validators. A standby now dials all of them while its ledger is stalled.
Loss of touch and falling behind stay, since they work while blocks come, and for nodes of 0.4.0.

## A mere stall must move nothing

A new engine cannot catch up without a quorum, so a needless change of shift would stop reads. But two hosts notice a validator's death at different times.
A reach therefore has an age: how long ago its quietest validator spoke. A rival must be ahead for longer than that, and for at least a second.
That lets the questions slow down as a stall lasts, from one for each half second of quiet to one in 7 s. `TestNoShiftMovesInAStallThatNoHostCanEnd` shows it.

| Option | Why not |
| --- | --- |
| One bit, for whether a host reaches a quorum | With 6 of 13 first hosts cut off, no standby reaches one until another has taken over |
| A fixed wait before the rival wins | Every host would have to ask every validator at that pace, for as long as a halt lasts |

## Beside 0.4.0

The reach is an added field of `shift.Call`, which 0.4.0 cannot read. A supervisor says in its first order that it takes one, and a signer in a header. Without that it is left out.
Reaching nobody uses the beat's existing flag, so an older signer acts on it too.

A host that hears its peers and is not heard [was mended later](bugs/mute-host-keeps-shift.md).
