# Every change of behaviour, by release

The [changelog](../CHANGELOG.md) gives each release in a page, and [Upgrading](../docs/upgrading.md) has the steps. Both once listed every change that a script could notice, which buried the few steps that matter.
The full lists are kept here, for someone whose script or program behaves differently after an upgrade. Each describes its release as it was then.

## Release 0.4.0

### What is new

- **A ledger's standing.** `GetStanding`, Go's `Ledger.Standing` and TypeScript's `standing()` prove which block is the newest. `events`, `history`, `tx show` and both clients go by that proof.
  A lagging node or a wrong clock can no longer end a reader early, get a valid cursor refused, or make an undone payment a success.
- **A ledger's end.** The provider records a retired ledger's last block, and `consumer show` gives it. If too few validators are left to close the ledger, `consumer end` votes on it.
- **The signer.** Nodes hold no signing key. A validator whose `data/` is wiped or restored still knows what it signed. A restored home knows that it is a copy, and signs once the other validators have answered.
  So does any old home, a disk image too, that finds one of its later votes in a peer's blocks.
- **A validator on several machines.** `harbor signer` keeps the keys, encrypted, on a machine of their own. A host with `validator run --standby` takes over by itself within 5 s, with the same key. `--only` and `--except` spread the ledgers over hosts.
- **Quick blocks.** With `--block-gap 70ms`, a consumer makes a block whenever transactions wait. An idle ledger still makes one a second, and an application's `Height` and `EveryBlock` keep that pace.
- **Congestion control.** An overloaded ledger keeps its pace and refuses the excess, once most of its validators have upgraded. Leaders grant credit for forwards, and validators measure their uplinks.
  A node refuses with `pool_full` what might expire in its queue, and its readers wait for its blocks. A validator stays level on a link of 1.2 times its need.
- **Large states.** A node keeps a state of 96 MiB or more on disk, with memory as its cache, and saves only what changed. Peers fetch its checkpoints, and a damaged page is fetched from them. Launch, export and the audit stream, and `devnet up` takes `--accounts 100000000`. A first state over 256 MiB launches with `consumer approve --state`. Under rules 5 a state may have 32 GiB, and a block on a large one touches a limited number of keys.
- **No storm after a hiccup.** From version 5 the coming leaders collect skips, and a validator stops seeking a carrier once leaders prove merely late.
- **Cuts and dead leaders cost less.** A one-way cut seldom costs a round, and a dead leader's round no longer waits for its most patient voter. A validator that restarts behind a cut can reach a quorum through two peers in a row.
  Idle nodes ping less, and a validator's relay no longer calls its provider node at every block.
- **Modules.** `harbor app build` compiles an application to metered WebAssembly, and `apptest.NewModule` tests it. `consumer launch --module` and `consumer upgrade --module` need nothing installed by validators.
  Plain `harbor` and TypeScript's `query` verify a module's answers, and `harbor app verify` checks its source. Applications get `Init`, `SHA256`, `VerifyEd25519` and `VerifyP256`.
- **Confinement.** A validator's node that runs a builder's code cannot open its keys or other ledgers' data, and its memory has a limit. The same holds for a follower that runs a module.
- **Issued currencies.** A launch may name an `--issuer`, who mints, burns, freezes and pauses with `harbor asset`. An application's `CheckMove` sees every movement of funds.
- **Previews.** `--dry-run`, `Simulate` and `simulate` give the events, the fee and the application's own message, and change nothing. `harbor tx inspect` decodes a signed file.
- **Shared accounts, sessions, passkeys and payers.** An account can need several keys, replace one, and grant a key that is limited by operation, amount and time. Another account can pay its fee. See `harbor account`.
- **Keys that live elsewhere.** Both clients sign through an asynchronous `Signer`, such as a key service or WebCrypto.
- **Statements.** `history` and `events` take `--since` and `--until`, and `events --account` takes `--trust-index`. The account index makes only a damaged file again, and no file grows past about 3.5 GB.
- **Warnings for operators.** `validator status`, the log and five alerts say when a validator is jailed, banned or slashed, misses blocks with a node down, or lacks an upgrade that has passed.
- **Proxies.** Both clients wait out 429, 502, 503 and 504, and never print a URL's password. `/readyz` answers haproxy's `OPTIONS`. Pages of blocks, history and receipts fit gRPC's default 4 MiB whenever their first item does.

### Other fixes

- `devnet up`, `validator restart` and `validator status --wait` wait for a retired ledger's node too. `validator release` returns once its nodes answer.
- A supervisor takes a node for paused after 6 s of silence, not 1 s. A restart on a busy host could skip its checks of a node that was only late.
- State hashing was over 100 times too slow on Intel processors.
- Built-in commands refuse to sign an operation that a builder's ledger would read differently. `app show` marks operations that are not yet in force.
- A node with a bad sector in an open segment starts, and fetches those blocks again.
- Two old hosts that were given their successors' keys after a failover could replace saved blocks. A key that comes without its record now waits for the other validators.
- `validator abandon` resumes a ledger whose newest block every node has lost.
- A consumer that is halted for longer than `trust_for` no longer crashes its nodes.
- Commands wait for a new ledger's first block, and the default maximum fee covers a mint to many players.
- A validator that was wiped behind a cut no longer races through rounds.
- Free room was overstated on virtiofs. The audit could accuse a raised penalty while the provider moved to version 3 of the rules.

### Operators

Before you begin:

- Finish any takeover of a retired ledger, or leave it until the provider is on version 5. In between, a retired ledger's last transactions are `unknown`, and its export is not `final`.
- Get a rebuilt program for each entry under `[programs]` in `validator.toml`. One that was built with 0.3.0 would read the keys and sign without the signer, so
  `validator restart` refuses it, and the supervisor does not start it. If a ledger's program can no longer be rebuilt, retire that ledger and let it end first.
- Make sure that the home can keep a writable `signed/` on a fast disk, with about 1 MB free for each ledger. At each node's first start, the signer moves the validator's votes there from the data folder.
  On a full disk, the node first prunes what `keep_blocks` allows. `signing/` may stay read-only.
- On macOS, or on Linux before 6.12, see `unconfined` in the table below.

Then, on each validator:

1. Run `harbor validator release` if you have held a node. Otherwise step 3 leaves the old supervisor running.
2. Install the new `harbor` and the rebuilt programs.
3. Restart, and wait until every node signs:

   ```sh
   harbor validator restart
   harbor validator status --wait 2m
   ```

   If one of your ledgers has no quorum, the restart fails at that node after two minutes. The later nodes and the supervisor are then still on 0.3.0.
   `harbor validator restart --at now` restarts them all, though it too then waits for that ledger.

   Under systemd, copy `harbor.service` from `deploy/` again, since the old one forbids confinement and compiled modules. It takes effect only when systemd starts the service afresh,
   so run `systemctl daemon-reload` and `systemctl restart harbor` in place of `validator restart`.
4. Copy `alerts.yml` from `deploy/` again.
5. Wait until `harbor status` shows 5 under `RULES` for the provider. Then run `harbor consumer show` for each retired ledger.
   One whose end is not decided keeps its slot, and holds up validators that want to leave, until a vote with `consumer end`.

| If you | Then |
| --- | --- |
| Copy a stopped home to move it | Run `harbor validator moved` there. Otherwise it waits for the other validators, as a restored home does |
| Run a ledger with a state of 96 MiB or more | Its node moves the state to pages at its first start, if the disk has room for one more snapshot. Snapshots then become rarer, so pruning keeps more blocks |
| Copy in, or change the owner of, a home's data or keys just before the upgrade | It counts as restored. If it is the newest, `validator moved` ends the wait |
| Fail over with `validator rotate-key` on a new host | Run a standby, or restore the key. Where the published key is missing, `rotate-key` now needs `--force` unless the old host has stopped and every ledger runs without it |
| Make a new signing key outside the home | The validator waits for the others' answers before it signs, as after a restore |
| Delete a marker file to end a wait | Run `validator moved --forget LEDGER`. So must a founder whose home was made by 0.3.0 and has never run |
| Check the exit code of `validator status` | It is also 1 while the validator is jailed or banned (but not with `--wait`), once a down or held node has missed about 30 blocks, and when a program lacks an upgrade |
| Read `closing_unheard` in its JSON | Read `owes_closing`, which stays true until the provider has recorded the end |
| Force a takeover from an earlier export | That is refused once a quorum has closed the ledger |
| Run on macOS, or on Linux before 6.12 | Set `unconfined = true`, or the supervisor starts no builder's ledger |
| Name a script under `[programs]` | List what it starts in `confined_reads`, unless that is under `/usr` or `/opt`. It can write only in its ledger's data folder |
| Use `harbor-lab fault wipe` or `rollback` | They hit the signer's record too, unless you pass `--data-only` |

#### Going back

You can go back to 0.3.0 until a ledger has moved to version 5 of the rules: install it, and run `harbor validator restart --at now`. Its nodes then take their data for lost,
and wait for the other validators before they sign, so go back one validator at a time. When you upgrade again, the signer takes over what they signed meanwhile.

#### A home that was copied

A home of 0.3.0 counts as restored if its data or a signing key was copied in, or changed its owner, after its nodes last ran. Keys on a volume that is made anew at each start count too.
If you know that the home is the newest, `validator moved` ends that wait. Start a restored backup on 0.4.0, since 0.3.0 does not notice a restore.

### Builders

Build your program with the new release, whose source is in `$HARBOR`. `go mod tidy` is needed, since Harbor has a new dependency. Keep your application's `Version` as it is.

```sh
go mod edit -replace "harbor=$HARBOR"
go mod tidy
go test .
GOEXPERIMENT=simd go build -o auction .
```

An operation's arguments may no longer hold a struct, array or slice with its own `UnmarshalJSON`, since such a decoder could pad a short list with zeros. Nodes and `apptest` refuse the application.
Read the value from a string with `UnmarshalText`, or check it in the handler, behind a new version. The encoding does not change.

### Clients and scripts

Clients of 0.3.0 go on paying, and verifying their receipts, after the move. **Upgrade any client that credits deposits first**, since it stops at the first transaction of a new kind.
Your keys, profile and receipts stay good. To finish a `pay --batch` that 0.3.0 began, run the same file from the same home.

| If you | Then |
| --- | --- |
| Keep a cursor that names no ledger | Append `@0` for the provider, or the consumer's id. A direct caller of `StreamEvents` sets `ledger_id` or `on_provider` |
| Run `events`, `history`, `tx show` or `receipt verify` | They take a block or two longer. The first two exit with 1 if nothing proves the end: keep the cursor and try again. Give Go's `Events` at least three block intervals |
| Pass `--node` with a ledger's name | The command also asks the provider. Pass the ledger's id to avoid that |
| Sign offline | Upgrade the machine that runs `tx send` first. Release 0.3.0 refuses the file's new field `unchecked` |
| Call Go's `ClosedUnverified` or `SignersAfter` | Use `Standing`, or `Lineage.End` |
| Read the successor of an undone payment | There is none if a vote ended the ledger: its id is 0 in Go, and it is undefined in TypeScript. Clients of 0.3.0 call such a payment `succeeded`, so upgrade them |
| Credit deposits, or look up others' transactions | Upgrade before the ledger is on version 5. Release 0.3.0 cannot read a transaction of a shared account, a session, a passkey or a payer. Its `events` stops at the first one, in TypeScript without an error |
| Use a ledger that was launched with `--block-gap` or `--module` | Upgrade first. Release 0.3.0 can pay there, but `app show`, `query` and `tx call` fail with `it sent a false genesis` |
| Run a follower with `harbor node run` | Upgrade it before the validators do. A node of 0.3.0 stops at the first block of version 5 |
| Wait for `expired` on a ledger that a vote or a takeover ended | Also accept `void`, which is `ErrVoid` in Go and `VoidError` in TypeScript. It is as final, but says that a receipt may exist and no longer counts |
| Query a halted ledger while the provider is down | The query fails, since a vote may have undone its block. Try again once either is back |
| Call TypeScript's `verifyReceipt` without a network | Pass `{ offline: true }`, and open the ledger by its id |
| Read `Body.Deliveries` in Go | Use `Body.Relayed()`. From version 5 the last delivery may list callers' nonces |

## Release 0.3.0

### Version 4 of the rules

- The provider keeps each consumer's newest header, its tip, so a retired ledger verifies for ever. A retired ledger's reports are punished while its signers are liable.
- No vote restarts or stretches a wait. Votes for a provider fee that voters could not pay, or for periods that would end a healthy consumer, are refused.
- A validator can have 64 votes open. One more fails with `too_many_votes`, where a ninth silently displaced the first. Votes that lapse give the event `votes_lapsed`.
- Fresh fees do not wait for an outage's backlog, at any block interval.
- A holder that cannot pay the fee undelegates all that it has with a validator for nothing.
- Holders can leave a banned last validator down to one unit, and can redelegate a whole holding that is at its limit.
- At every eighth block, a leader waits up to a second for a validator that keeps up but whose votes are late. Distance or a slow disk no longer gets it banned.
- A window of downtime ends at its length, so a repair in its last 5% comes too late. Leaving the set and attending now and then does not put it off.
- Downtime is charged on the stake at the outage's first block and at its window's end. A consumer names the first in a second entry of its outbox. A late report raises the slash of a validator that has been unjailed.
- Reports of downtime that a ban has excused are charged if a larger one comes later, so their order does not decide who pays. Graver evidence of double-signing excuses reports from its arrival, before its raise is fixed.
- An unjailing drops the validator's open windows of downtime, so a relapse is reported after one window, not up to two.
- A flood of transfers to many destinations leaves an equal part of the exit to a ledger that it spares. Packets without transfers cannot hold back those with them.
- A consumer sends back at most 1,024 transfers in a block, so refused arrivals cannot close its exit.
- A transaction with a memo gives the event `tx:memo`, so a receipt from which the memo was removed is refused.
- An operation of a later version does not open a currency before that version.

### Other fixes

- **Returning nodes.** A node that was frozen, cut off or behind a slow link gives no old answers. Wiped nodes do not vouch for each other.
- **Storage.** Nodes fetch snapshots of over 1 GiB. Pruning loses no certificate, and clears a full disk. A failed read deletes nothing, and peers mend a bad sector in a sealed segment.
- **Retirement.** `retire_after` now defaults to `never`. Any ledger can have a successor, which lacks no saved block unless its approvers force that. Retired and halted ledgers stay readable.
- **Evidence and relays.** A halted consumer reports double-signs. `harbor relay` follows validators that move, and a frozen node does not hold it up.
- **Batches.** No edit, lost file or second run pays a row twice. A table whose amounts could be misread is refused.
- **Clients.** Silence is never taken for "no", and a payment that a takeover has undone is not called a success. Validators whose stake has been paid out cannot forge a receipt. Both clients follow validators that move.
- **Operators.** The supervisor writes back a lost signing key or profile, and starts no node on a program that lacks its ledger's rules. "Safe to stop" waits until no ledger needs the validator.
- **Builders.** A query that crashes or loops no longer kills the node or holds up other reads.
- **Floods.** Errors, frames and answers are bounded in memory. Validators on standby no longer shut out followers.
- **The audit and the witness** look at every node and ledger, and notice evidence that no relay has delivered.

### Operators on 0.2.0

1. Install the new `harbor`, and a rebuilt program for each entry under `[programs]`.
2. Run `harbor validator restart --at now`, so that the supervisor is new too: an old one relays no tips. Restart your followers and any `harbor relay`.
3. Copy `prometheus.yml`, `alerts.yml` and `grafana.json` from `deploy/` again, and back up `signing/`.
4. With the other validators, run `harbor settings vote retire_after=never --from NAME`. A network keeps its timeout until then, and a long fault can release stake that a consumer never acknowledged.

Each ledger moves to version 4 by itself, once over two thirds of its power has upgraded. A node of 0.2.0 then stops, so upgrade the rest at once: until then a small fault or a delegation can stop the ledger. **Do not start 0.2.0 on that data: it deletes both snapshots.**

| If you | Then |
| --- | --- |
| Found a network or start a devnet | `retire_after` is now `never`. Validators remove a dead consumer with `consumer retire`, and their log and alerts say when. For the old default pass `--set retire_after=9d`, or `30m` on a devnet |
| Wipe a node's data | It signs and answers only once over two thirds of the other validators' power has answered. Among four, one wiped and one down now wait. If over two thirds of the power is wiped at once, as with a network's only validator, it waits until you delete `signing/ledger-ID.ran` |
| Start a validator after `trust_for` | It now stops, where it warned. Join from a newer file. If the whole network stood still, each operator runs `validator resume-network`, and can then export a file for hosts that have no blocks |
| Run commands or the service as root, in another user's home | They refuse. Run them as that user, or `chown -R` the home |
| Check the exit code of `validator status` | It is now also 1 for a node that keeps failing to start, a provider that cannot be read, a wrong key on any ledger, votes that are too late to attend, and a standby that has lost its data |
| Run a plain `validator restart` on a new build | It ends by restarting the supervisor too, so the nodes stop briefly a second time |
| Repoint a link under `[programs]` | It is followed only at a restart |
| Run `validator rotate-key` in a home that lacks the published key, or with a `--record` that does not name it | It refuses unless every ledger that has not ended goes on without you. Restore the key, or pass `--force` if it is lost for good. Offline, a record that 0.2.0 printed needs `--force` too |
| Leave, or rotate your key a second time, after a ledger has ended | `leave --wait` waits and `rotate-key` refuses until that ledger is retired and your node has closed it, which takes a `maturity_period`. Release that node if it is held. `leave --wait` can be run again |
| Move a validator to another machine | Start it there before `validator update --address`, since the provider may need its vote |
| Restart one node with `--ledger` | The others now keep their old program and settings after a crash or a hold, until the supervisor restarts |
| Join from a file that is dated over a minute ahead of your clock | It is refused. Set the clock that is wrong |
| Approve a takeover | On the validator's host, the retired ledger's node must have run once under this release. `approve` refuses until a quorum of that ledger's validators, on this release, has closed it. To change the application or lower its version, pass `--allow-app-change`; `--force` no longer allows that. To give up saved blocks, pass `--force --state`; `--state` alone is now ignored |
| Launch with `--state` | The application's version now defaults to the exported ledger's |
| Set `--state-limit` above 8,192 MiB | Ask for less. A higher limit is lowered when the ledger moves to version 4 |
| Have a pruning node on a full disk | Free a few MB first, for the new `pruned.reserve` |
| Have a ledger that is already retired | It verifies for ever only if its validators are still liable when the provider moves to version 4 |
| Have a vote journal that a long stall has filled | What 0.2.0 wrote there stays until that height ends |
| Run a very large network on one machine | It recovers from restarts more slowly than with 0.2.0 |
| Scrape `/metrics` | The answers are no longer compressed |
| Launch a successor | It keeps its predecessor's fee and state terms by default |
| Launch a ledger into a retired ledger's slot | The launch waits up to 10 s for that ledger's closing signatures. One that takes the slot at the retirement starts 10 s later, for the sake of late validators |

### Builders on 0.2.0

| If your application | Then |
| --- | --- |
| Marks another package's operation, as in `payments.Pay.Since(2)` | List what the mark returns. The original no longer changes |
| Opens a closed currency in a later version | Mark that operation `.FreeingFundsSince(VERSION)` |
| Has an argument with an `UnmarshalJSON`, or bytes with an `UnmarshalText` | Users without your program now write `{"encoded": VALUE}` for it, since the bare value could mean something else to your code. Your program takes that too. It refuses a field or an item that your code does not read, and a list that is too short for its array. If your code has rules about an array's items, check that length yourself |
| Has a keyless account that a launch funds | Have `IsKeyless` answer false for it at height 0. `--fund` refuses it otherwise |
| Does work in `main` before `cli.Main` | That now also runs in the child processes that answer its queries |
| Takes arguments by pointer, and they have a `Check` | It is now called, from version 4 of the rules |
| Has one function declare a collection's name twice | It no longer starts. Declare the old one with `app.NewFormerMap` |
| Has queries that read many entries | They are slower, since they now run in a child process, where a crash cannot kill the node. So do the marshalers that show a saved transaction |

### Clients and scripts on 0.2.0

Clients of 0.2.0 keep working, with their bugs. New clients do not query nodes of 0.1.0.

| If you | Then |
| --- | --- |
| Pay the same account the same amount in a later batch | Give that batch its own `--memo`. Without one the row is refused, since it may be a repeat. That holds too for rows that were paid on another ledger before this one launched, since it may be a copy |
| Have a sheet with a second column that could be the account or the amount | Remove it, or title the right one `amount` |
| Have a table with a second column of numbers, such as invoices | Give every row as many separators as the header |
| Have a batch's folder behind a symbolic link that leads nowhere | Restore or remove the link. New batches are refused meanwhile |
| Run `harbor history` on a long ledger | It now proves that no line is missing, and reads every block's results for that. At your own node, `--trust-index` or `HistoryTrustingIndex` keeps the old speed |
| Have numbers, bare or with a currency as in `50 €` or `3 PCS`, right after the amount under a title such as `note`, `memo`, `details` or `name` | Quote them, or rename the column. They could be the rest of the amount |
| Have three digits with letters after them, as in `101A`, right after an amount under 1,000, under any title | Quote them. `750,101A` reads like `1,500円` |
| Pass a flag with an empty value | Leave it out. Only `--memo`, `--home` and `--node` may be empty. Start events with `--after 0:0` |
| Repeat a flag that takes one name, such as `--account`, or give a flag as a value | The first used to be dropped in silence, so leave it out. For the second, write `--memo=--json` |
| Read a stopped ledger by name while the provider is down | Use its id, also with `--node`, which now refuses a name that has passed to another ledger. `events --after` fails there, and `--follow` waits |
| Read `events --json` with `--after` or `--follow` | A quiet minute now gives a line of kind `reader:progress`. It has no `deposit`, so the steps of 0.2.0 pass over it. Store its cursor too, to resume at nodes that prune |
| Pass `--asset` while the provider is down | Give an id that your profile knows. Nothing is guessed any more |
| Sign offline with a consumer's name in `--asset` or `--to-ledger` | Give its id, which the refusal names. The name may have passed to a ledger with another currency |
| Repeat a field in the JSON of `tx call` or `query` | Give it once. The last one used to win |
| Run a vote's `--withdraw` twice | The second now fails, as does any that takes nothing back |
| Launch from the export of a retired ledger that never dealt with another | That is now a takeover too, which validators approve with `--takes-over`. For a copy, also of a ledger that is retiring or has been taken over, pass `--copy`. A takeover refuses `--fund` and `--fund-file` |
| Wait for `final` from `consumer export` | Wait for the state `retired` instead, if the ledger may be dead. `final` now also needs a quorum of its validators, on this release and with their data, to have closed it at that height |
| Act on `expired` from `tx show` | It now fails instead if it could not check. `unchecked_ledger_ids` lists other ledgers that were silent |
| Look up or resend a payment on a ledger that was taken over | If the successor lacks its block, you get the status `undone`, `*Undone` or `UndoneError`. Pay again on the successor. On any stopped ledger, or with a clock over 15 s fast, a success or a batch's row is `unchecked` or undecided while the provider does not answer. Such a row is not counted in `paid` |
| Run `receipt verify` offline | It passes as before, and adds that it cannot rule out a takeover: `takeover_unchecked` in JSON. If packets to the provider are dropped, that takes 10 s |
| Call `api.Transaction` in Go | Pass a function that gives an operation's arguments, in place of the application |
| Handle the refusal `expired` in Go | You now get the receipt, `ErrExpired` or `*Undecided` |
| Compare two `client.EventFilter` values with `==` | Compare their fields. It has gained a function, `Waiting` |
| Run a builder's query in Go | List the application in `Options.Applications`. A program that is older than the ledger gets `ErrOutdated` |
| Get `RefusedError` in TypeScript for bytes that were sent before | Send them again after their expiry. Do not sign afresh |
| Compare `client.ledger(NAME)` with `client.ledger(ID)` in TypeScript | Compare their `domain.ledger_id`. They are now two objects |
| Follow events in TypeScript | It now waits through outages. To end on one, throw from the option `waiting`. Without `follow`, a cursor past the newest block throws |
| Run `harbor-lab audit` of 0.2.0 | Upgrade it. It reports false violations under version 4 of the rules |
| Pass a cursor that ends in `@0` | That now means the provider, whose new cursors end so. Consumers refuse them. The stored cursors of 0.2.0 still work on their own ledgers |
| Pass a cursor without an id on a consumer, such as one of 0.1.0 or `Cursor{Height: 9}` in Go | Add the ledger's id, as in `9:0@1`. It is refused, since it may be the provider's. `0:0` needs none |
| Keep a Go `Client` for long | It now follows validators that move, so `Ledger.Nodes` can change. To fix the nodes, use `Ledger.At` |
| Keep a TypeScript `Client` for long | It follows them too, so `client.profile.providers` can change. To fix the nodes, leave `published` out of the profile |
| Write a `client.Cursor` literal in Go | Name its fields. It has gained `OnProvider` |
| Compare a receipt's whole list of events | If the transaction has a memo, the list now ends with `tx:memo` |
| Use a builder's operations from plain `harbor`, `Ledger.Describe` or TypeScript's `application()` | Validators with over a third of the power must run a rebuilt program and be in your profile: they now sign the description, which two nodes could forge. Until then use the builder's program, or pass `{ description }` |
| Pass `account: ""` to `events` in TypeScript | Leave it out, for everyone's events. It now throws |
| Read `latest` in `stake show --json` | It is `null` while a running consumer has yet to acknowledge |
| Query a ledger that has stalled amid a change of its validators | It now gives no answer |
| Count a client's calls to the provider | Since a clock may be slow, clients of 0.3.0 ask once in 5 s whether a takeover has undone a success or an event. A call with a deadline under 5 s in Go, or a `signal` in TypeScript, does not |
| Call `Profile.Merge` in Go | It now takes the URLs of the profile with the higher `looked_height`. `MergeProven` leaves them |

## Release 0.2.0

### New rules

These take effect on each ledger when it moves to the version in brackets.

- **Transfers between ledgers** (2): `transfer send`, `transfer show`, and `--asset` on `pay` and `balance`. A ledger carries
  2,000 a second, a flood fails only for its sender or its destination, and no transfer delays a withdrawal (3). A transfer to a
  ledger on version 1 comes back (3); any that already wait for one stay queued until it moves or has a successor.
- **Rewards** (2): `stake rewards`, `stake claim` and `validator update --commission`. Other ledgers' currencies in a
  consumer's fee pool go to the stakers too, and a user's transfer to the provider's pool is shared out in its own block (3).
- **No funds are lost to an account without a key** (3). A payment, transfer or item for one is refused with `account_has_no_key`.
  What was paid to such an account earlier stays there.
- **Fair turns** (3). Under the old rules, 5% of the power could lead every block. A validator that joins or gains stake
  now gets its share of turns within 16 blocks for each validator in the set. One that votes but does not propose loses its turns.
- **Every backer of a double-sign pays, once** (3), on the most that it held at any proven offence. Penalties that are
  under way finish by this rule. Holders can leave while a slash is collected, and evidence of a retired ledger counts while its stake is liable.
- **Downtime** (3) needs the word of leaders with over a third of the power, and leaving the set only pauses a window. A ban for
  double-signing excuses downtime only if its own slash is no smaller (2).
- **Unbonding** (2) also counts provider blocks, and no vote shortens a wait that is under way. An account with 512 open entries can still undelegate.
- **A ledger's state has a size limit** (2), by default 1 GiB or twice its size, and can have a price.
- **A block holds 131,072 transactions and 20 MiB** (2), four times as much. Its own result reports a failure of `EveryBlock`.
- **Fee credit** (3): `sponsor add` opens an account for a player and prepays its fees.

### Also new

- **For users and exchanges:** `pay --batch`, `history`, `--expires-at` and `stake slashes`. Events have a `deposit` and a `memo`, and go on with a retired ledger's successor. A receipt of any age verifies online.
- **For operators:** `validator restart --at`, encrypted keys, named problems in the status, a Grafana dashboard and a hardened systemd unit.
  A node that restarted after a failed flush could lose later blocks and votes at the next power cut; that is fixed.
- **For builders:** nodes describe their application, so plain `harbor`, the explorer and TypeScript use its operations and queries by name.
- **Speed:** a leader streams its block, which runs about twice as fast and takes about half the disk. Signatures are checked in vector code, almost four times as fast with AVX-512.
- **Overload and faults:** a block holds what a quorum can finish on time, and floods no longer slow honest users. A validator that cannot hear the leader takes part through one that can.
- **For testing:** `harbor-lab` gains `exam`, `sim exam`, `scenario hostile`, `witness`, `trace` and `profile`.

### Operators on 0.1.0

1. Agree on a time with the other validators.
2. At that time, install the new `harbor`, and a rebuilt program for each entry under `[programs]`.
3. Under systemd, also install the new `deploy/harbor.service`, and run `systemctl daemon-reload`. Do that no sooner: the unit waits for a sign of
   readiness, which 0.1.0 never gives.
4. Stop `harbor validator run` and start it again, for example with `systemctl restart harbor`. Do not use `validator restart`, which
   cannot replace a supervisor of 0.1.0.
5. Run `harbor validator status --wait 10m`. It waits until enough validators have upgraded; without `--wait` it fails with `INCOMPATIBLE PEERS` until then. After that, `harbor status` shows
   3 under `RULES` for every ledger.
6. Restart your followers and any `harbor relay` with the new program too, and load the new `deploy/alerts.yml` into Prometheus.

Each ledger pauses until more than two thirds of its power runs the new program, and loses nothing. It then moves to version 3 of the rules
by itself, with no vote. A validator that stays behind says only `catching up`. It is absent, which counts as downtime, and it can still upgrade later.

**There is no way back.** The old program cannot run a block of version 3, even with an empty data folder. Nor can it read an encrypted key.

| If you | Then |
| --- | --- |
| Start a follower or a wiped validator from a checkpoint older than `trust_for` | It refuses. Run `network join` with a newer file |
| Run `keys new`, `keys import` or `validator init` from a script on a terminal | They now ask for a passphrase. Pass `--json`, or set `HARBOR_PASSPHRASE` to the empty string |
| Have a folder named `~`, made by `--home=~/x` or `HARBOR_HOME='~/x'` | Move its content to where the path now leads. `data = "~/x"` in `validator.toml` is refused |
| Check the exit code of `validator status` | It is now 1 for a wrong signing key, a key in use twice, a wrong clock, incompatible peers or a stuck application. `--json` still prints the status |
| Check the exit code of `validator restart` | It now succeeds only once every node has caught up, so it fails after two minutes on a ledger without a quorum |
| Script `consumer approve` | Pass `--id` for a launch that may have replaced another of its name. It and `consumer upgrade` need `--force` on a host that lacks the application or its version |
| Chart `harbor_transactions_saved_total` | It no longer counts blocks that a node replays or fetches |
| Approve a takeover | `consumer approve --takes-over` now compares the first state with the retired ledger's last, so it needs a node of that ledger, or your own export as `--state`. A successor with another application needs `--force` |
| Count on a leader's fees | They now go to the stakers. Collect your share and your commission with `stake claim` |
| Want four threads for each node on a machine of under 13 cores | Set `GOMAXPROCS`. The default there is now 2, and more while a ledger is busy |
| Build Harbor yourself | Use `make` or `GOEXPERIMENT=simd`, for the faster signature checks |
| Plan a node's memory | The state's new index takes 16 MB for a million entries, and the API has a budget of 96 MiB. `GOGC` is 25 unless you set it |

### Builders on 0.1.0

Rebuild your program with this release, and give it to the validators before they upgrade.

| If your application | Then |
| --- | --- |
| Has an escrow account | Name it in `Application.IsKeyless`, before the ledger moves to version 3 of the rules or behind a new version of your own |
| Pays an account that a user names | Call `Context.CheckPayee` first, so that no funds go to an account without a key. On a running ledger, do that behind a new version of your own |
| Has two collections of one name | It no longer starts. If they belong to two applications in one package, move one to its own package. Otherwise declare the old one with `app.NewFormerMap`, and move its entries in a new version |
| Has fields that users may leave out | Add `omitempty` to their `json` tags. That changes no encoding |
| Emits `asset:moved`, `asset:sent`, `asset:arrived`, `asset:returned`, `asset:memo` or `fee:sponsored` | Choose other kinds. These are now reserved |
| Has a test that expects `EveryBlock` to panic or run out of work | Use `apptest`'s `Block`. `Send` now fails the test |

### Clients and scripts on 0.1.0

Upgrade every client. An old one still pays and queries, but it believes validators who have left, and it refuses a receipt that has a `memo`.
An old Go client also cannot read a block of over 32,768 transactions, or a receipt past index 65,535. New clients ignore a height
that an old one stored in a profile, since it may be false.

| If you | Then |
| --- | --- |
| Credit deposits | Credit a line's `deposit`. Its `transfer` event also covers your own withdrawals that came back |
| Store cursors | Treat them as text: a consumer's now look like `12:3@1`. Old ones still work, but add `@` and the ledger's id if several ledgers have had the name |
| Restart from `0:0` after a takeover | Stop doing so. The stored cursor goes on with the successor. In Go, `EventFilter.OneLedger` stays with one ledger |
| Hand one node a large backlog | Handle `pool_full` by sending again after `retry_after_ms`, or use the Go client's `SenderOptions.Persist` |
| Handle refusals | `expires_too_soon` is new, and is not final: wait for the status `expired` before you sign afresh. `after_failed` now also comes at once when a predecessor has expired |
| Pay an account without a key, such as the `from` of an arrival | It now fails with `account_has_no_key`, where the funds were lost. Send a refund to the `from` and `from_ledger_id` of the line's `deposit` |
| Handle a transfer's `refusal` or `status` | The refusals `account_has_no_key` and `destination_on_first_rules` are new. So is `never_left` in TypeScript, and `transfers.ErrNeverLeft` in Go, for a transfer that a takeover has undone |
| Chain transactions with `after` | Expect `ErrAfterFailed` or `AfterFailedError` in place of a failed receipt. If the predecessor expired, the error also matches `ErrExpired` or `ExpiredError` |
| Ask a node that is catching up for a later block | Expect `unavailable`, where it said `not_found` |
| Sign offline without `--max-fee` | The transaction now accepts the ledger's fee. `--max-fee 0` gives the old behaviour |
| Send a transaction that expires over two minutes ahead with `tx send` | The command now waits until it is valid, where it failed with `expiry_too_far` |
| Rely on `query` to verify | Check `verified` in its JSON. On a builder's ledger, plain `harbor` now gives one node's word, where it failed |
| Rely on the call `Export` to be current | Pass `min_height`, or check the header. A node that is behind now answers too |
| Match assets by name in JSON | Use `asset_id`. A currency whose name has passed to another is now shown by its id |
| Leave out a field in `tx call` or `query` | Give it. A missing field is no longer read as zero |
| Read `fee` or `burn` events | A fee's `to` is the fee pool. If a sponsor paid, the `from` of both is `chain.CreditPool` |
| Read a penalty's fields | `stake` is the sum of the most that each holder had, which can exceed the stake at `provider_height`. It and `amount` can grow until the penalty is `settled`. `graver_stake` is 1 while further evidence can count |
| Watch for `graver_offence` events | Watch `offence_proven` for new evidence, and `slash_raised` for each rise |
| Run `stake claim` once | One claim now pays up to 64 currencies. Repeat it if `stake rewards` shows more |
| Parse the table of `harbor status` | Its second column is now the ledger's id |
| Run `consumer launch` on a real network | The ledger now charges a fee of 1, and 1 for each KiB of state or of a large transaction. Pass `--fee 0` for a free ledger |
| Launch with `--state` from a ledger that has dealt with others, if only by sending its fees | Retire that ledger and have validators pass `consumer approve --takes-over`, or launch with `--copy` |
| Export over a state file from an older `consumer export` | Move it first. A command now replaces only an earlier file of the same kind, and never a key |
| Have a funding row such as `alice,1,500` under `account,amount,note` | Write `alice,1500`. The row used to fund 1, and is now refused |
| Send thousands of transfers from one account | Send again after `too_many_transfers_waiting`. The limit is 10,922 at once, or 3,640 in a block of the provider |
| Call `light.Checkpoint.Advance` in Go | It returns `ErrOldSet` for an earlier set. Use `Ledger.Verify` |
| Implement `app.AnyOperation`, `app.AnyQuery` or an interface of `api/harborv1` yourself | Add the new methods: `Describe` for the first two, and `GetApplication` and `GetHistory` for the service |
| Read a whole number over 2^53 from `queryUnverified` in TypeScript | It is now an exact `bigint`, where it was a rounded `number` |
| Call `transferUnverified` in TypeScript | Pass `{ sentOn: receipt.header.ledger_id }`. Without it, the call throws for a transfer that a takeover may have undone |
| Run `go run ./lab/witness` | Use `harbor-lab witness watch --home DIR`, and `harbor-lab witness check FILE` |
| Compare figures of `harbor-lab sim exam` | A seed gives other figures than before. `--even-entries` has users choose all nodes alike, as they did |
