# The cheap floods that stay

The README listed these as known and untested. One is [a bug](bugs/handshake-flood-outruns-throttle.md). The others follow from choices, for the reasons below. No code changed.

| Flood | What it costs others | Why it stays |
| --- | --- | --- |
| Small transactions on a ledger with no fee, or a low one | Disk. An independent tester (a model) filled the last 2.6 MB of one with 60,000 payments. That ledger's node and the provider's stopped, and came back once there was room | They are valid, so they must be saved. Accounts are free, so only a fee tells a flood from use. Validators approve each ledger's fee. `keep_blocks` is off by default, since the blocks that it drops may be the last copies |
| A sender's first burst of transactions that are never saved | Over about 5,000, its entry node is in debt with a leader for seconds | Until a block has passed, it looks just like an honest batch. [A slow start for all](unpaid-transactions.md) would delay each of those by three blocks |
| A faulty leader's padding | Two windows of checks in each of its turns | A validator must check a leader's transactions to learn that they are junk. [The windows](unpaid-transactions.md#a-leaders-junk) bound that |
| Transactions whose `after` never comes | Honest ones that wait are pushed out, and their clients send them again | A predecessor that is late looks like one that never comes. They have room of their own, which bounds the harm |
| Idle connections | Up to 4 s in the kernel's queue, and socket buffers that no budget counts | [A listener that turns over faster](api-budget.md) closes honest connections. The rest is spent before the node sees the caller, and is a firewall's work |

## The steps of the hostile scenario

`hostile` takes about 12 minutes and needs Linux. It goes on after a step that fails. `--only STEP` plays one, and
`--duration` is the length of each attack.

| Step | Trouble | It passes if |
| --- | --- | --- |
| `api-floods` | Thirteen floods of one node's API, each for half the duration: empty transactions, unfinished requests, unread answers, made-up ids and more | The node stays under 300 MiB. A new caller on the flood's own host is served at the first try |
| `idle-connections` | Under a limit of 1,024 open files, 1,100 idle connections to a node's API and 1,100 to its peer port | The node lives, and passes as for `api-floods` |
| `link-pings`, `link-pieces`, `link-records`, `link-handshakes` | Two validators each get sixty links from peers with no key. In the four steps, these send only pings, send a message a byte at a time, put each such byte in its own TLS record, or hang up and link again | Honest p99 rises by under 20% |
| `follower-forwards` | A peer with no key repeats one forward of 1,024 saved payments to every validator | Honest p99 rises by under 20% |
| `validator-forwards` | A validator with a stake of 1 does the same | Honest p99 rises by under 20% |
| `state-growth` | One account mints large items on a ledger that has 8 MiB of room | The state stays within its limit, the rest fail with `state_full`, and the ledger runs on |
| `unapproved-launches` | Nine launches of 14 MiB each that nobody approves | No validator keeps more than the shared 32 MiB and one large file |
| `parked-after` | One account sends 32,768 transactions behind an `after` that never comes | Honest p99 rises by under 20%, and another user's `after` works |
| `broke-senders`, `drained-senders`, `short-expiries` | With a fee of 1, every node is sent 4,000 transactions a second from a new account. In the three steps, the account can pay only one fee, is emptied through another node, or signs transactions that expire just before the next block | Honest p99 rises by under 20%, and no validator ignores another |
| `chain-outage` | One sender chains 36,000 payments with `After` while every node is down for 12 s | All succeed within 15 s of the return |
| `no-peers` | One node loses all its peers | Within 10 s it fails `/readyz`, and its calls say that it is catching up. It serves again once healed |

The floods are in `internal/lab/abuse`. The server's own tests play those of the API too, against a server with no consensus behind it.
