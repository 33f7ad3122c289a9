# A Go program was lost once the validators had moved

**Found by.** Known: it was left open by [the fix for `events --follow`](follower-home-never-learns-moves.md).

**How it showed.** A `Client`, its ledgers and its senders dialled the URLs that they began with for ever. Only the commands looked for new ones.

**Cause.** Each ledger copied its URLs once, calls indexed that list without a lock, and a `Sender` had a fixed lane for each entry.

**Fix.** A call starts a look in the background if the checkpoint's set shows a move, or a minute has passed. The proven APIs go through `Profile.Follow`. A ledger holds its nodes as a list that never changes
and is replaced whole, so a call uses one list throughout. At its next tick a sender gets a lane for each new node. A lane whose node has gone stays until its stream ends, so no transaction is sent again for a move.

| Option | Why not |
| --- | --- |
| Look when no node answers | Then nobody is left to ask |
| Point the old entries at new URLs | It needs no change to the sender, but a client that began with one node would never have more |
| A timer that runs while the client is idle | A client that is dropped without `Close` would ask for ever |

The commands still make a new client after a move, since the relay copies URLs and a home's `trust_for` can change too. They compare the home with the URLs that their client began with.

**Test.** `TestAClientOutlivesEveryURLThatItStartedWith` moves the only node twice, once with a sign in the set and once without, and pays through an open `Sender` and through `Send`. Without the sender's part it hangs.

**Cost.** One proven list of validators a minute for each client in use. Each call takes the client's lock once more. An entry's index can mean another node after a move. A client that is idle
while all move is still lost, and so is one whose last node moves its API alone within a minute of the others.
