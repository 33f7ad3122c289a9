# A way out when every holder of a locked block is wiped

## The problem

[The signer](signer.md) keeps its lock when its node's data is wiped, but the block goes with the data. If no other node has that block, the ledger waits for good.

The simulator wiped the data of three of four validators under load, at 50 moments that were 21 ms apart.

| The fourth validator | Runs without a block in the next minute |
| --- | --- |
| Is on time | 0 of 50 |
| Gets every message 300 ms late | 7 of 50 |

In all seven the signers were locked at the height after the fourth's newest block. In four of them that block had the commits to be final.

By reasoning, 0.3.0 waits in all 100 runs, under rule R5, until operators delete a marker. So the wait has become rarer. But its only remedy was `validator moved --forget`, which is poor in two ways.
It forgets the votes too, so a validator may sign twice and be slashed. And a validator that has forgotten takes the lock again from any peer that has not, so all would have to act at once.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Drop the lock once no peer supplies the block | Silence would decide. A validator that is down may have saved it, and a client may hold its receipt |
| Keep the block beside the record | Every block is written twice, and sent to a remote signer |
| Drop it on proof that over a third never committed it | Safe, but no help in four of the seven runs, and it needs a new signed message |
| **Operators give up that one height's lock** | People decide what no rule can know |

`validator abandon` drops the lock and notes the height. Position and votes stay. At that height the node then takes a certificate only together with its block, as it already did from round 64 on.
So operators can act one by one, and a block that some leader still proposes is fetched and saved after all.

## Limits

- A block that was final is undone. A node that has saved it, and returns later, must have its data wiped.
- A signer that has passed the lost height refuses, since it no longer knows its votes there. That happens if every survivor was more than a block behind. Then only `--forget`, or a takeover of a consumer, remains.

On four real validators, each node's newest block was cut from its log and `voted` deleted. The status named the block, and the ledger went on after the third operator's command.
