# Planted bugs

The simulator's first 5,000 seeds all passed, which shows either a sound product or checkers that cannot
fail. So each promise got bugs of its own. `internal/lab/sim/planted_test.go` lists them as one replacement in
one file. Each reaches the compiler through `go build -overlay`, so none is ever in the source.

    go test ./internal/lab/sim -run Planted -v -timeout 1h -planted 2000

All 28 are caught. *Seeds* is the first seed, counting from 1, that fails. The figures are of commit
`debe8b4`, and of `22cab26` for the parcel; any change to the engine or the simulator shifts them, and one figure is a single draw.

| Promise | Bug | Seeds | What failed first |
| --- | --- | --- | --- |
| One block, and it survives | A quorum is over half | 1 | A certificate without a quorum |
| | C2 ignores the lock | 4 | Two blocks could be final |
| | The lock is forgotten in a new round | 2 | The signer refused, and the node stopped |
| | Commit on an earlier round's prepare certificate | 206 | Two blocks could be final |
| | No R1 or R2 | 11 | An honest key signed two proposals |
| | R1 allows two rounds too many | 11 | A node took its former self for a twin |
| | R2 allows two heights too many | 11 | An honest key signed two proposals |
| | A block is not flushed | 1 | A saved block was gone after a crash |
| | A vote is not flushed | 5 | An honest key signed two proposals |
| | A fetched block's certificate is not checked | 6 | A node stopped on a false block |
| | Voters do not check transactions' signatures | 9 | A theft was saved |
| | Voters do not check a parcel's signatures | 9 | A theft was saved |
| | A restart forgets recent transaction ids | 4 | A transaction applied twice |
| Updates and the lease | A packet's reader jumps a gap | 30 | The provider skipped an outbox entry |
| | A consumer passes over a gap in the log | 16 | Updates were skipped |
| | Updates are counted but not applied | 1 | A set that is not the provider's |
| | A stale packet moves P | 4 | A hand-over to the wrong set |
| | The lease never ends | 2 | Transactions past the lease |
| | The lease runs from a packet's arrival | 2 | Transactions past the lease |
| No early release | Payouts one block early | 1 | Paid before an acknowledgement |
| | The first consumer is not awaited | 1 | The horizon passed an acknowledgement |
| | Maturity counts time but not blocks | 2 | An early acknowledgement |
| | A block may be from the future | 31 | A time ahead of every honest clock |
| One exact penalty | A second slash once the first is settled | 15 | A penalty that no evidence calls for |
| | The slash is on today's stake | 84 | The wrong sum |
| | The first evidence wins, not the heaviest | 250 | The wrong shares |
| | Unbonding stake escapes | 26 | A holder was not charged |
| | The second vote of evidence is not checked | 5 | An innocent validator was accused |

## What this changed

- The commit on an old certificate first took 355 seeds, and the ignored lock 24. Locks on different
  blocks seldom met, since most faults are shorter than a round. I added a fault that hides each step of
  each round from another few nodes, for up to 20 s; they then took 206 and 4. The first is still among the
  hardest, so the 16 seeds of `go test` would miss it. The lessons in `internal/consensus` do catch it.
- The reader that jumps a gap drifted to seed 1,141 as the engine changed, since the rogue relay seldom came while an outbox
  had an unread entry. A packet with a gap now goes ahead of every honest one in the storm, and seed 34 caught it.
- I expected the reader that jumps a gap to show on a consumer. It showed on the provider both times. A
  consumer that skips updates mostly ends with another set than the header names, and refuses the packet
  for that. The second bug of that group was added to get past both guards.
- The scripts were tried against bugs too. The scripts of a rollback and of two lost disks passed without
  R1, since a leader that learns of the lock proposes the same block again. They now lose the prepares too, and fail.
  The script of the old set that wiped its disks fails if R1's or R2's verdict is carried to a later
  height, the pruning script if pruning ignores the horizon, and the download script if nothing is resumed.
  No script catches the ignored lock, which needs a cheating leader; the random runs do.
