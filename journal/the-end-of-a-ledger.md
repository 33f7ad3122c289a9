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
| Let a retired ledger make one last hand-over, to prove expiries | See [known-11](bugs/known-11-unknown-for-ever.md) |

## What is left

- Blocks above the tip verify only while their signers are liable. There are such blocks only if no relay and node were up together from the halt until the horizon passed.
  A ledger whose set was paid under version 3 has no tip. Validators' own copies still give both a successor.
- A header below the tip needs a node for its ancestors. Validators stop a retired ledger's node when a new ledger takes its ports.
- A validator that approves from another host compares with the nodes that answer and with the tip, and not with its own disk.
- A state's file was fetched only up to 4 GiB, though a vote could allow a larger state. That is [mended](bugs/state-over-1gib-cannot-be-fetched.md).

## Funds and successors, case by case

| Funds | While the ledger is retiring | Once it is retired |
| --- | --- | --- |
| New transfers to it | Returned | Returned |
| In flight to it | Returned, if it still makes blocks | Otherwise they wait for a successor, which takes those that its first state lacks |
| In flight from it | Delivered. The provider takes its transfers until it is retired | Those that the provider has not read go on from a successor, if its first state has them. If not, the funds are still in the sender's account there |
| Other currencies held on it | Can be sent out for one `trust_period` | Frozen until a successor has them |
| Its currency held elsewhere | Moves freely among the others | The same. It is the successor's own currency, and can be sent there |

- **The provider checks the block and the totals.** A successor must start from the ledger's recorded end.
  The provider also refuses a first state that is older than any transfer that it has taken from that ledger, or that the ledger has confirmed. So nothing can be spent twice.
- **Each validator checks who owns what,** which the provider cannot see. `consumer approve` exports the state at that end itself, and refuses a first state that
  differs. If no end is recorded within 10 s, it refuses too. With `--json`, `export` says `final` if its file is the state at the end.

Each supervisor keeps the ledger's last state in `retired/`, and its node of the provider serves that file. So `export` and `approve` work from any host,
even after all the ledger's own nodes have gone.

| Case | What to do |
| --- | --- |
| Too few validators have closed the ledger | Have all of them start their nodes of it. One that is down may hold a later block |
| A third of the power never will | Vote on its end, and then launch the successor as usual |
| No end is recorded, and an earlier export is all that is left | `approve --force --state FILE` compares only with that file. The launch then ends the ledger at the file's block, and gives up any later one with its transactions |
| An end is recorded, and you want an earlier state | No successor can have it. `launch --copy` starts a new currency from it |
| The export is from before the first block | `launch` and `approve` refuse it, even with `--force`, once the provider has read a block. Export the ledger again |
| The ledger is itself a successor | Export that ledger. `launch` and `approve` refuse an earlier one's export, even with `--force`. Only if the provider has read no block of it do they take the file that it was launched from |
| The ledger never made a block | Nothing special. Its export is its first state |
| The state is over 256 MiB | Nothing special. Each `approve` hands the nodes its own export, since they take no such file from a launcher. If all approvals were signed offline, run `launch` again after them |

A successor has its predecessor's version of the application, fee, state price and state limit, unless `launch` names others. `approve` prints any change of the last three. An older version, another application or another module needs `--allow-app-change` to be approved. `auto_approve` never approves a takeover. `consumer show` shows a takeover on both ledgers.
