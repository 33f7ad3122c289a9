# The end of a ledger: a tip on the provider, and a copy in each home

Since this was written, [the provider records a ledger's end](the-provider-records-the-end.md), which settles most of what is listed here as left.

Fourteen bugs had one root. Everything that proved something about a consumer needed a newer block, a live quorum or a liable set, and a retired ledger loses all three
in time. Two things now outlast them.

| What | Where | Good for |
| --- | --- | --- |
| The **tip**: height and hash of the newest header that the provider has read | The provider's state, from version 4 of the rules | Anyone, for ever. Milestones and parent hashes prove all older headers |
| The **last state** that a validator's own node holds | `retired/ID.snapshot` in its home | That validator, with no proof, also once the node is gone |

The tip is a floor for a successor and never a ceiling.

## Options

| Option | Why not |
| --- | --- |
| Let the provider fix the last block that counts | It hears of only some headers. With relays down it would drop saved transactions |
| Bring the last header after the retirement only | The horizon can pass the ledger's last set in the very block of the retirement, after a long halt. So relays bring a header as soon as it has stood for one pause, at most 30 s |
| Tell relays through `GetInbox` that a ledger is retiring | It needs a new field, and a ledger that has merely stopped needs its tip as much. The age of the header says both |
| A new field for "no tip is stored yet" | The provider reports its place as one header lower instead, so a relay brings that header again with no rule of its own |
| Ask for answers from over a third of the last set before an approval | Those validators may be gone for good, which is the usual cause of a retirement. A node's answer is not signed, either |
| Have the supervisor keep the successor's first state | It would hold the whole state in memory twice. It streams the node's snapshot to the disk, and the command converts that |
| Refuse an older application version on the provider | After a vote for a version that never existed, no successor could ever run. The refusal is in `approve`, where `--force` lifts it |
| Let `--force` alone lift the floor | Operators who approve from another host pass it every time. Giving up blocks takes `--force` and `--state` together |
| Let a retired ledger make one last hand-over, to prove expiries | See [known-11](bug-known-11-unknown-for-ever.md) |

## What is left

- Blocks above the tip verify only while their signers are liable. There are such blocks only if no relay and node were up together from the halt until the horizon passed.
  A ledger whose set was paid under version 3 has no tip. Validators' own copies still give both a successor.
- A header below the tip needs a node for its ancestors. Validators stop a retired ledger's node when a new ledger takes its ports.
- A validator that approves from another host compares with the nodes that answer and with the tip, and not with its own disk.
- A state's file was fetched only up to 4 GiB, though a vote could allow a larger state. That is [mended](bug-state-over-1gib-cannot-be-fetched.md).
