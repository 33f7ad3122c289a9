# Hosting the signer in the supervisor

This entry is about processes and files: where the signer runs, how a node reaches it, and what becomes of older homes. Other entries have [the signer's own rules](signer.md), and [how it knows a copy](signer-knows-a-copy.md).

## The problem

In 0.3.0 every node read the validator's keys, a builder's program included, and kept its votes in its own data folder. Two empty marker files told a wiped folder from a new one. A backup held both, so a restored
home looked like a restart. With two homes of four put back in place, and the one validator that had the newest block down, a ledger forked within five seconds.

## The connection

A node gets a second socket from its supervisor, as file descriptor 3. The supervisor has opened one ledger's signer for it, so no request names a ledger.

| Choice | Instead of | Why |
| --- | --- | --- |
| A socket of its own | The socket for orders | That carries JSON, and profiles of megabytes, which a vote would wait behind |
| Frames of 6 bytes around `codec` | gRPC or `net/rpc` | Requests already have a bounded encoding. `net/rpc` starts any number of goroutines for a caller, and its decoder is not meant for hostile input |
| Eight slots, each for one call | One call at a time, or a queue | A leader's seal must not wait behind a flush. The slot is both the call's number and the bound on calls |
| Eight workers that take turns to read | A reader that hands requests on | The goroutine that wakes with a request answers it, on a stack that has already grown |

Only the chosen design was built. A panic in a request ends that session and no other ledger's.

These figures are from an AMD EPYC that was heavily loaded by other work, so they are upper bounds:

| What | Cost |
| --- | --- |
| A small call, both ends in one process (`BenchmarkCall`) | 22 µs |
| A call of 14 KB, about a vote among 150 validators | 45 µs |
| A supervisor of 13 idle ledgers, among four validators, in 0.3.0 | 7.5 and 8.0 ms of processor time a second, in two runs |
| The same with its signers | 18.9 and 21.6 |
| Its 13 nodes together, in 0.3.0 | 53.5 |
| Those nodes now, with other changes of this release | 52.4 |

So a block costs a validator about 0.9 ms more. A profile of the supervisor gave the signers 0.76 s in 90 s: 37% for storing the record, 24% for checking a certificate, 16% for signing and 18% for the connection.
Shared memory could save only part of the last, and would not serve a signer on another machine.

## One signer for each run of a node

The supervisor opens a signer before it starts a node, and closes it when the node has ended. Keeping it open for the supervisor's life was the other choice. But this way a held node frees its record for `harbor node run`
and for `validator moved`, and a rotation works as it did, since a restart reads the keys again.

A node that is offered no signer opens the same one in its own process. That serves `harbor node run`. It is also what makes a rolling upgrade work: a supervisor of 0.3.0 restarts its nodes on the new program before it replaces itself.

Proofs of a key, for registering and rotating, stay in the command that makes the key. A node has no need of one, so its session cannot ask for one.

## No record means a lost record

The first plan copied the markers' rule: a home with no record and no data is new. But the most common backup is taken just after `validator init`, and would pass for new at every restore. So the rule was turned round.
A record is begun at only two moments: when the first key is made, and when the home first runs a consumer while its record of the provider has been whole since before the launch. Any other missing record is lost.

At first "never ran here" meant that the home lacked the consumer's genesis. That failed in a test: a supervisor of 0.3.0 saved the genesis and started a node of the new program, so all four validators counted as lost, and the
ledger never made a block. An empty file beside the provider's record now says which consumers have been begun.

The rule's price is that a founder who copies a fresh home to a server must run
`validator moved`, since at the founding nobody can vouch for it. A devnet whose validators are all copies does that by itself.
Founders whose homes 0.3.0 made and never ran need `--forget provider`. Such a home has exactly the files of that most common backup, so no rule can spare it.
Four of them made no block in 40 s on the new program, and all signed once three had run the command. Its help and the upgrade guide give the step.

The records are in `signed/` and not beside the keys, because `signing/` may be a read-only volume.

## Older homes, and going back

| Case | What happens |
| --- | --- |
| The first start | The votes, the lock, the closing and any loss are merged into the record. Renaming `votes` to `voted` comes last, so a crash repeats the merge |
| The old files are a restored backup | Their change time is later than their modification time, so the record counts as a copy. A plain `cp -r` was [noticed only later](forgotten-votes.md#homes-of-03) |
| The disk is full | At first no node started, so none could prune. Now the node gets a session that answers only `Recall`. It prunes as it opens its disk, fails before its first link, and the next start takes over the votes |
| The disk is full, and nothing is old enough to prune | Release 0.3.0 went on in the room that its files had taken ahead, up to 2 MiB each. So `votes` gives that room back, and the record takes 24 KiB of it. Using `pruned.reserve` would have left no room to prune later |
| The operator goes back to 0.3.0 | It finds its marker without `whole`, takes its data for lost, and waits under R4 |
| The operator upgrades again | Only 0.3.0 makes a file called `votes`, so that is merged too. A record never moves back |
| The data is wiped while a rollback is possible | 0.3.0 may have signed from that folder, so the record counts as a copy |
| The ledger reaches rules 5 | The marker is deleted, and nothing in the node's folder can move the signer any more. At first this waited for a restart, so a wipe before that still cast doubt on a sound record |

Deleting the markers at the import looked cleanest, and was wrong: 0.3.0 would have taken itself for new, and signed without its lock. Making the folder unreadable to 0.3.0 fails in the same way, once the operator wipes it.
So one marker stays on ledgers below rules 5, and only `internal/host/signed/older.go` knows of it.

The node's `closed` marker went later, since the record holds the closing. 0.3.0 wrote it before it knew whether it could close. So the import takes it as a promise to vote no more, and not as a closing of any block.
While a rollback is possible, a signer that has closed its ledger leaves that file for 0.3.0 as it stops.

Until rules 5 a hostile node can write a false `votes` file, and so silence its own signer on its own ledger. Confinement must not count on the signer before then.

A builder's program that was built with 0.3.0 is refused. Letting it run would have been easy, since the import copes with it. But it reads every key, and would sign behind the signer's back.
The old supervisor cannot know that, so the new `validator restart` checks before it gives the order.

## What was run

| Run | Outcome |
| --- | --- |
| Two homes of four, copied while they ran, put back with their supervisors stopped | 0.3.0 forks after `cp -a`. Now nothing forks after `cp -a`, `rsync`, `rsync --inplace`, `tar` or a fresh copy, and all sign again once the fourth is back |
| Four validators of 0.3.0 upgraded in turn under load, one of them back to 0.3.0 and up again, with three ledgers | All 27,000 transactions were saved, every ledger reached rules 5, and the audit passed |
| The same with the old supervisors left running | All 39,000 were saved, and the audit passed |

A wrong guess: a wiped node with an intact signer seemed to need no message of its own. A lone validator that was pointed at an empty data folder then blamed the network for two minutes. It now says that it lacks blocks which its signer has seen.

## What went and came

| | Went | Came |
| --- | --- | --- |
| Marker files | `whole`, `recovered-at-N` and, from rules 5, `ledger-ID.ran` | `begun-ID` for each consumer, and `rules-5` beside the record of an upgraded ledger |
| Lines, without tests | About 160 for the markers | About 250 for the connection, 400 for hosting, 200 for older homes and 100 for the command |
| Timers and thresholds | None | 10 s before a node says that its signer is silent, 15 s before a node names the lack of signed blocks, and 1 s between an old journal's two times |
| Peer messages | None | None |

## Not built: a short-lived key for parts

Links have one already. Each process draws a TLS key, and the signer vouches for it once.

For a block's parts it would save a leader a few calls of 22 µs. But parts pass through helpers, so each would have to carry the voucher, and four kinds of message would need a second form while 0.3 is a peer.
It becomes worth that when a signer is milliseconds away.

## Timed in turn with 0.3.0

    WARM_UP=25 scripts/three-regions.sh bin 150 uneven 2000 30

Three runs each on a 32-core AMD EPYC (family 25, model 1). `69a2e143` has the signer, the split engine and proofs of standing, but no congestion control. Every transaction was saved, and the audits passed.

| | p99, ms | Cores a validator | Of those, the supervisor |
| --- | --- | --- | --- |
| 0.3.0 | 1,375, 1,383, 1,303 | 0.085, 0.077, 0.076 | 0.004 |
| `69a2e143` | 1,367, 1,391, 1,407 | 0.085, 0.082, 0.086 | 0.010 |

An earlier attempt showed nothing: other tenants took up to half of the host's time, and two runs of each release gave no report.

## Where the keys and the record may lie

- **Never put one signing key on two running hosts.** Each would have its own record. They would sign conflicting votes, which costs
  `double_sign_slash` of the stake and a permanent ban. Two hosts can safely share a remote signer.
- Keep the home on a fast local disk, even if `data` is elsewhere. Each ledger's record is flushed twice for every block.
- `signing/` may be read-only, as a Kubernetes Secret is. `signed/` must be writable, and must outlast a restart.
- A validator with over two thirds of the power must keep its data too, since it may be the only one that holds a saved block.

`harbor node run` in a validator's home runs one node without a supervisor. That process then holds the keys and runs the signer itself, on the same record.

A signing key that you put in a home without its record causes the same wait. If it is there by mistake, remove it and restart the validator.

The signer notices that its record has been copied, and cannot tell a move from an old backup. Step 3 is your word that this copy is the newest and the only one.
If you leave it out, the validator behaves as after a restore. You can also run it later, while the validator waits.
A founder who runs `validator init` on one machine and starts on another needs it too.

## The files in release 0.4.0

The record also names its own file, by inode and time of creation, and says when it was written. That is how a copy knows that it is one.

An empty file `signed/0/begun-ID` says that a consumer has had a record, so that a lost record is not taken for a new ledger.
Another, `signed/made-KEY`, says that a signing key was made in this home, and not brought from a backup.

Releases before 0.4 kept all this in `votes` in the node's folder, and noticed a lost folder by two empty files: `whole` there, and `signing/ledger-ID.ran`. Before such a node starts, its host:

1. Merges the votes, the lock, the closing and any loss into the record.
2. Deletes `whole`, so that release 0.3 knows that it lacks later votes, should it run again.
3. Renames `votes` to `voted`. A crash before this step only repeats the others.

The `.ran` file is deleted once the ledger has reached version 5 of the rules, which 0.3 cannot run. The empty file `signed/ID/rules-5` notes that.

Two files in a node's folder remain for release 0.3:

| File | Holds | Format version |
| --- | --- | --- |
| `closed` | Nothing. Only release 0.3 needs it, to know after a rollback that the validator has promised to [sign no more](../docs/cross-chain.md#closings) | |
| `closings` | On a retired ledger: whether peers have claimed a block that the node lacks, and a checksum. Release 0.3 also kept validators' closings here, which the supervisor sends to the provider. A damaged file counts as empty | |
