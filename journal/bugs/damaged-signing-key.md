# A damaged signing key blocked a rotation, and a shredded old one kept nodes down

Found by an independent tester (a model), in the area of operators.

## How it showed

`rotate-key` refused to replace an emptied key. After `shred signing/1.key`, which the manual invites, the next node to crash stayed down over a key that no ledger used.

## The cause

Reading the keys failed if either of the two newest files did not parse.

## The fix

A damaged file counts as deleted. Nodes get the two newest keys that can be read. Taking what is readable of the two newest *files* would push out the published key when a rotation follows a damaged one.
If a running node may still need the key, the supervisor moves the damaged file aside and [writes the key back](lost-key-rotation-kills-network.md).

A key that others can read, or that its owner cannot, is still an error, since the message has the cure.

## Tests

`TestADamagedSigningKeyCountsAsDeleted` failed without the fix.

## The cost

A damaged file is passed over in silence. If a ledger needs that key, the node says `WRONG SIGNING KEY`.
