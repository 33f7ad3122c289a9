# The journal

Each entry records a problem, what was tried, and why one option won. It describes Harbor as it was when the entry was written, so a later entry may overrule it.
[The manual](../README.md#manual) describes Harbor as it is now.
A "tester" or a "newcomer" is a model that used Harbor as a user would. Its scripts are not in the repository, and a test or file that an entry names may since have been replaced.

[Design decisions](#design-decisions) come first, and then [bugs](#bugs). When you add an entry, add it here too.

## Design decisions

### Consensus

| Entry | What it decided |
| --- | --- |
| [own-engine](own-engine.md) | Harbor has its own two-phase protocol, as a state machine without goroutines, sockets or clocks |
| [consensus-rules](consensus-rules.md) | How the rules for voting and restarting changed on their way from models to code |
| [engine-split](engine-split.md) | The engine is made of parts with one job each, which write to one outbox |
| [three-types-split](three-types-split.md) | The supervisor, the block store and the scenarios are split by job |
| [fair-turns](fair-turns.md) | Leaders come from a line that is placed by a hash and held still, so no minority can take turns |
| [waiting-for-attendance](waiting-for-attendance.md) | Some leaders wait for a slow validator's commit, so that it is not banned |
| [wrong-clocks](wrong-clocks.md) | A node calls its clock wrong only on the word of over a third of the power |
| [short-blocks](short-blocks.md) | What shortened the waits at intervals under a second, and what failed to |
| [quick-blocks](quick-blocks.md) | The rules for building on undecided blocks. Their model, before the code |
| [turns](turns.md) | A leader keeps its second and sends blocks ahead |
| [early-votes](early-votes.md) | Preparing one block early, and what that gains by itself |
| [giving-way](giving-way.md) | Why a calm quick ledger gave way: TCP passed for a slow link, and distance for load |
| [quick-among-150](quick-among-150.md) | What quick blocks reach with a machine for each validator, and the spacings that gained nothing |

### The signer, and lost disks

| Entry | What it decided |
| --- | --- |
| [signer](signer.md) | A validator's position, votes and lock are kept apart from its node's data |
| [signer-in-the-supervisor](signer-in-the-supervisor.md) | The supervisor runs each signer, and a missing record counts as a lost one |
| [remote-signer](remote-signer.md) | A signer on its own machine knows its hosts by pinned keys, and reads the provider for itself |
| [shifts](shifts.md) | The signer chooses which host signs, and a takeover is a restart that keeps the state |
| [signer-knows-a-copy](signer-knows-a-copy.md) | A record tells a restore from a restart by its file's identity and times |
| [forgotten-votes](forgotten-votes.md) | An old home that looks sound is noticed by its later votes in the blocks, and without such a block it cannot be |
| [lost-disks](lost-disks.md) | A validator that has lost its votes does not vouch for itself. The signer has since replaced this entry's marker files |
| [restored-locks](restored-locks.md) | A restored validator gets its lock back from its peers before it prepares |
| [abandoning-a-block](abandoning-a-block.md) | Only operators may give up a locked block that every node has lost |
| [rebooted-validators](rebooted-validators.md) | Rebooted validators do not vouch for each other (rule R10) |
| [shifts-by-reach](shifts-by-reach.md) | A shift goes to the host that reaches more |
| [originals-and-rollbacks](originals-and-rollbacks.md) | A record that was read or rolled back since it was written is doubted |
| [every-start-is-doubted](every-start-is-doubted.md) | Doubting every start was built and taken out, since it stopped sound ledgers |

### Links, and how blocks travel

| Entry | What it decided |
| --- | --- |
| [peer-links](peer-links.md) | A sender writes to the socket itself, and an idle link is seldom pinged |
| [peer-protocol-by-alpn](peer-protocol-by-alpn.md) | Peers agree on their messages in the TLS handshake, apart from the ledger's rules |
| [wide-network](wide-network.md) | Votes go to the leader and seven collectors, so each crosses the world once |
| [block-spreading](block-spreading.md) | Transactions travel ahead of the proposal, in erasure-coded shards |
| [streaming-blocks](streaming-blocks.md) | A block is a stream of parts, which validators check and run as they come |
| [compact-wire](compact-wire.md) | Transactions travel in a compact form that refers to recent blocks |
| [one-resolver](one-resolver.md) | A late block is asked for in one way after another, the cheapest first |
| [a-way-round-a-cut](a-way-round-a-cut.md) | A validator that cannot hear the leader takes part through one that can |
| [catch-up-pace](catch-up-pace.md) | A node that is behind asks validators and strangers in two lanes, each with a budget of bytes |
| [lateness-makes-no-traffic](lateness-makes-no-traffic.md) | Waits grow to fit the path, and no question follows an unanswered one |

### Overload and recovery

| Entry | What it decided |
| --- | --- |
| [block-window](block-window.md) | A block holds what a quorum has offered to finish on time |
| [congestion-control](congestion-control.md) | Leaders grant credit for forwards, so an overloaded ledger keeps its pace and refuses the excess |
| [accepted-is-saved](accepted-is-saved.md) | Each entry node has a share of every block, and refuses what might expire in its queue |
| [draining-a-queue](draining-a-queue.md) | A late leader takes a whole block unless the ledger is overloaded, and a full node refuses cheaply |
| [sparing-the-leader](sparing-the-leader.md) | An overloaded leader gets no copies and forgets stale offers. It also says which goals for congestion were met |
| [tracing-a-restart-storm](tracing-a-restart-storm.md) | What kept blocks late among 1,950 nodes, and why accepted payments expired |
| [a-late-leader-is-not-dead](a-late-leader-is-not-dead.md) | Entry nodes send to a busy leader by one way, and validators offer less while blocks are late |
| [cheap-returns](cheap-returns.md) | Where a restart's storm goes, and what was cut from it |
| [cost-of-a-block](cost-of-a-block.md) | A block's fixed cost, and three small savings |
| [faults-under-reads](faults-under-reads.md) | Why waits grew and reads failed while 30% of the validators were away |
| [the-onset-of-a-cut](the-onset-of-a-cut.md) | Validators go through a third region as soon as a needed link stalls |
| [reads-yield](reads-yield.md) | Calls start one at a time, behind the node's own work |
| [ask-one-peer](ask-one-peer.md) | A missing part is asked of one peer at a time, and on a thin link of nobody |
| [bounded-recovery](bounded-recovery.md) | Dead leaders are skipped early and blocks are bounded, so a fault costs one short delay |
| [a-regions-return](a-regions-return.md) | A backlog gets only a share of each block, behind fresh transactions |
| [a-regions-failure](a-regions-failure.md) | A leader deals lost shards again, and a returning node prefers blocks to a snapshot |
| [overfull-machine](overfull-machine.md) | Why 1,950 nodes on one machine collapsed: delay caused messages, which caused more delay |
| [skip-storms](skip-storms.md) | A node whose own timers run late waits longer before it skips |
| [bounded-control-traffic](bounded-control-traffic.md) | The coming leaders collect skips, and a validator that waits sends to only a few peers |
| [cuts-and-dead-leaders](cuts-and-dead-leaders.md) | A validator seeks a carrier on suspicion, and collectors show their skips to those who still wait |
| [idle-blocks-and-restarts](idle-blocks-and-restarts.md) | Where an idle node's and a restart's time goes, and why pacing the dials did not help |
| [old-stalls-retried](old-stalls-retried.md) | Two kinds of stall, tried again on real processes |

### Floods and budgets

| Entry | What it decided |
| --- | --- |
| [api-budget](api-budget.md) | The API has one budget of memory, and whoever holds most gives way |
| [charging-links](charging-links.md) | A link pays for every read and frame, whether or not it makes a message |
| [unpaid-transactions](unpaid-transactions.md) | A pool takes only as many of a sender's transactions as its balance covers |
| [state-limit](state-limit.md) | A ledger's state has a limit and a price, which vital operations are spared |
| [floods-by-design](floods-by-design.md) | The cheap floods that remain, and why each does |

### Stake and penalties

| Entry | What it decided |
| --- | --- |
| [ics-28](ics-28.md) | Where Harbor follows ICS-28 and Interchain Security, and where it differs |
| [horizon](horizon.md) | One height decides what is paid, which evidence is in time, and what history is dropped |
| [exact-slash](exact-slash.md) | Each holding records its past, so a slash falls exactly on those who backed the offence |
| [every-backer-pays](every-backer-pays.md) | Each holder pays once, on the most that it had bonded at any proven offence |
| [graver-offence](graver-offence.md) | No vote shortens a wait. Its rule for raising a slash was replaced in version 3 |
| [penalty-bound](penalty-bound.md) | The ban comes within three blocks of a relay's start, and the slash five later |
| [onsets-before-version-4](onsets-before-version-4.md) | No rule can date an outage from before version 4, so holders who left during one are spared |
| [rewards](rewards.md) | Fees are shared out evenly over time, through one index for each asset |
| [lazy-relays](lazy-relays.md) | A validator's relay acts when one of its nodes is about to lead, is halted or has evidence |

### Transfers, and the end of a ledger

| Entry | What it decided |
| --- | --- |
| [transfers](transfers.md) | Transfers wait in numbered queues in the state, and have no timeout |
| [transfer-floods](transfer-floods.md) | A ledger turns a flood of transfers away while its queue is still short |
| [keyless-accounts](keyless-accounts.md) | A payment to an account without a key is refused or passed on |
| [names-and-takeovers](names-and-takeovers.md) | A name means the newest ledger that has launched under it |
| [the-end-of-a-ledger](the-end-of-a-ledger.md) | The provider keeps each consumer's tip, and each home a copy of a retired ledger's state |
| [the-provider-records-the-end](the-provider-records-the-end.md) | The provider records a retired ledger's last block, and everything else reads that record |
| [keeping-retired-ledgers](keeping-retired-ledgers.md) | Every validator keeps every retired ledger |
| [withholding-after-a-stall](withholding-after-a-stall.md) | How a transfer survives a block that is given up by force |

### Clients

| Entry | What it decided |
| --- | --- |
| [verified-queries](verified-queries.md) | Clients verify queries, events and expiry, as well as receipts |
| [liable-sets](liable-sets.md) | A validator set is believed only while its stake can be slashed |
| [fresh-proof](fresh-proof.md) | A node that has been out of touch is current again only by evidence that cannot be old |
| [proof-of-standing](proof-of-standing.md) | A client's nonce proves which block is the newest, with no clock |
| [clients-on-standing](clients-on-standing.md) | Which calls of the Go client wait for that proof |
| [accounts-with-several-keys](accounts-with-several-keys.md) | Shared accounts, proposals, sessions, passkeys and a payer, in one change of the format |
| [cost-of-several-keys](cost-of-several-keys.md) | Links pack the transactions of sessions, shared accounts and passkeys, and what P-256 still costs |
| [previews](previews.md) | Where a dry run runs, and signing with keys that live elsewhere |
| [answers-about-blocks-given-up](answers-about-blocks-given-up.md) | The status `void`, and why every answer to a query carries its lease |
| [typescript-on-standing](typescript-on-standing.md) | The same in TypeScript, whose readers of stored records are generated from the Go types |
| [leaving-an-entry-node](leaving-an-entry-node.md) | A client stays with a node while its heartbeats say that it is alive and current |
| [ordered-series](ordered-series.md) | A series starts with 64 transactions under way, and adds one for each success |
| [batches](batches.md) | A batch records each transaction before sending it, and one that is signed offline accepts any fee |
| [account-history](account-history.md) | An account's history is a command of its own, so deposits never rest on an index |
| [defaults-of-proxies-and-grpc](defaults-of-proxies-and-grpc.md) | Health checks take any method, and pages fit gRPC's 4 MiB |
| [explorer](explorer.md) | The explorer is a static page on the public API |
| [bound-passkeys](bound-passkeys.md) | A passkey's terms are part of its key |

### Applications

| Entry | What it decided |
| --- | --- |
| [application-interface](application-interface.md) | An application has typed state, and can move funds but not make them |
| [described-applications](described-applications.md) | Nodes describe an application by reflection, and clients encode from that description |
| [builders-arguments](builders-arguments.md) | A command signs only what the ledger will read as the user meant it |
| [issued-currencies](issued-currencies.md) | An issuer's freezes follow its currency through the transfer queues, and one check sees every movement |
| [fee-credit](fee-credit.md) | A sponsor pays a player's fees in advance, as credit |
| [shared-queue-name](shared-queue-name.md) | A program refuses to start if an application has two collections with one name |
| [sandbox](sandbox.md) | A builder's code can run as metered WebAssembly, whose memory is reset after each call |
| [launch-by-module](launch-by-module.md) | A ledger's state names its module, and every validator keeps every version |
| [bounding-a-module](bounding-a-module.md) | A call pays for the memory and the code that it touches, so that fuel bounds time |
| [cost-of-a-module](cost-of-a-module.md) | Checks are kept and the image is shared, but the compiler keeps a node from its target |
| [confining-a-node](confining-a-node.md) | Landlock and a filter of system calls keep a builder's code from the keys |
| [decrees-in-arrears](decrees-in-arrears.md) | Refused decrees are repeated beside new ones |
| [keys-in-a-first-state](keys-in-a-first-state.md) | Only a successor starts with accounts' keys |

### Storage

| Entry | What it decided |
| --- | --- |
| [encoding](encoding.md) | Whatever is hashed or signed has exactly one encoding |
| [state-tree](state-tree.md) | The state is a crit-bit trie |
| [flat-state](flat-state.md) | A block copies the trie's paths in batches, so readers need no lock |
| [state-on-disk](state-on-disk.md) | A node saves snapshots and replays blocks, and does not write its state at every block |
| [paged-nodes](paged-nodes.md) | Peers fetch checkpoints and mend pages; what a hundred million accounts cost a real node |
| [paged-state](paged-state.md) | A large state lies on disk in pages, with the trie as its cache |
| [block-log](block-log.md) | Blocks lie in plain files of 512 heights each |
| [written-once](written-once.md) | A block is written once, at its vote, and pruning keeps certificates until the horizon |
| [failed-flush](failed-flush.md) | Every start writes its open files again, since a failed flush leaves no sign |
| [setting-files-aside](setting-files-aside.md) | A file with a bad sector is set aside, and what it still holds is copied out |

### Operating and upgrading

| Entry | What it decided |
| --- | --- |
| [supervisor](supervisor.md) | Each ledger has a process of its own, under one supervisor |
| [what-an-operator-is-told](what-an-operator-is-told.md) | One status feeds the table, the log and the metrics |
| [repairing-a-home](repairing-a-home.md) | The supervisor checks a home's files, and fetches damaged ones again |
| [renewing-trust-while-running](renewing-trust-while-running.md) | A running node takes up its home's renewed checkpoint |
| [encrypted-keys](encrypted-keys.md) | Keys are encrypted in the age format |
| [free-room-in-fragments](free-room-in-fragments.md) | Free disk space is counted in the file system's fragments |
| [rules-version](rules-version.md) | Each ledger moves to new rules by itself, once a quorum has them |
| [planned-restart](planned-restart.md) | A release that changes the links needs a restart of all validators at an agreed time |
| [changes-by-release](changes-by-release.md) | Every change of behaviour in each release, which the changelog and the steps for upgrading only summarize |
| [old-programs-dropped](old-programs-dropped.md) | Peers of releases 0.1 and 0.2 are dropped, though their data still opens |

### Processor time

| Entry | What it decided |
| --- | --- |
| [signatures](signatures.md) | Signatures are checked in batches, with one term for each key |
| [vector-signatures](vector-signatures.md) | Those batches run in AVX-512's lanes |
| [four-lanes](four-lanes.md) | The same code runs in AVX2's four lanes |
| [hashing-on-intel](hashing-on-intel.md) | Hashing clears the upper vector halves first, since Intel's processors stall otherwise |
| [running-blocks](running-blocks.md) | A block's entries are fetched ahead, from huge pages |
| [running-without-reflection](running-without-reflection.md) | Values are encoded from a list of offsets, with no generated code |
| [entry-cost](entry-cost.md) | Compact receipts and fewer, larger requests make a transaction cheaper for its entry node |

### Measurements

| Entry | What it records |
| --- | --- |
| [one-machine](one-machine.md) | The first profile of 150 validators on one machine |
| [second-profile](second-profile.md) | Where a node's time went next |
| [third-profile](third-profile.md) | Each part of a loaded node, beside the least that it could cost |
| [half-the-cost](half-the-cost.md) | An attempt to halve a loaded node's cost, which fell short |
| [full-size](full-size.md) | The pipelined engine on 150 machines |
| [release-at-full-size](release-at-full-size.md) | Release 0.2.0 on 150 machines |
| [three-failures-at-full-size](three-failures-at-full-size.md) | An update storm, a stalled consumer and a flood of evidence, at 1,950 nodes |
| [timed-in-turn](timed-in-turn.md) | All that fits one machine, timed again with the builds in turn |
| [timing-every-feature](timing-every-feature.md) | What timing each feature found to be slow |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of release 0.3.0 cost |
| [cost-of-the-fixes-in-050](cost-of-the-fixes-in-050.md) | What the fixes of 0.5.0 cost, calm and through a freeze |
| [last-checks-of-050](last-checks-of-050.md) | What independent testers found in the last fixes of 0.5.0, and which were undone |

### Testing and reviews

| Entry | What it records |
| --- | --- |
| [simulator](simulator.md) | The real engine runs from a seed, and its adversaries stand outside it |
| [simulated-costs](simulated-costs.md) | The simulator charges for computing and bandwidth, so that it shows waits |
| [random-exam](random-exam.md) | Faults are a schedule in plain text, which a seed can draw |
| [planted-bugs](planted-bugs.md) | Each promise has planted bugs, to show that its checker can fail |
| [cross-chain-model](cross-chain-model.md) | A model accounts for every unit of stake through random histories |
| [one-history](one-history.md) | That one model covers transfers, launches and takeovers too |
| [audit](audit.md) | The audit shares no rule with the node |
| [independent-check](independent-check.md) | The witness was written from the manual, as a check on the audit and the client |
| [manual-of-040](manual-of-040.md) | Release 0.4.0, used from its archive and its manual |
| [real-power-loss](real-power-loss.md) | The paged state and the signer, on machines whose power is cut |
| [wide-exam](wide-exam.md) | One host starts all the others on one schedule |
| [changed-tests](changed-tests.md) | Whether the tests that release 0.2.0 changed are still as strict |
| [tests-under-delay](tests-under-delay.md) | Tests that fail by chance, and commands that said "ready" too soon |
| [review](review.md) | A reading of the code, and of what it assumes of its libraries |
| [engine-review](engine-review.md) | A reading of the pipelined engine against the rules of consensus |
| [second-reading](second-reading.md) | A reading of the fixes for liability, penalties and outages |
| [auditing-tries-at-a-proposal](auditing-tries-at-a-proposal.md) | The audit holds tries at a proposal to the rules |
| [tests-and-the-order-of-leaders](tests-and-the-order-of-leaders.md) | Tests that passed only with one order of leaders |
| [a-drawn-life](a-drawn-life.md) | Chaos draws a network's features and its operators' acts together |
| [one-table-of-faulty-nodes](one-table-of-faulty-nodes.md) | Both clients meet the same faulty nodes, and must give the same verdicts |
| [far-validators-lead-in-attendance](far-validators-lead-in-attendance.md) | Why a bound on attendance held only by luck, and what replaced it |
| [stricter-bounds-restored](stricter-bounds-restored.md) | Bounds that had been eased, and which went back |
| [review-of-the-judges-excuses](review-of-the-judges-excuses.md) | What the outside judge excuses, and why |
| [pages-that-disagreed](pages-that-disagreed.md) | How each disagreement in the manual was settled |

## Bugs

Each `bug-*` file is listed once, without that prefix. Most are fixed. The manual lists those that are [still open](../docs/known-issues.md), and those that are [limits by design](../docs/known-issues.md#limits-by-design).

### Bugs: consensus and recovery

- **Lost or restored disks:**
  [emptied-backup-forks-later-ledger](bug-emptied-backup-forks-later-ledger.md), [emptied-folders-fork-later-ledger](bug-emptied-folders-fork-later-ledger.md), [far-standby-never-recovers](bug-far-standby-never-recovers.md),
  [gap-two-lost-disks-fork](bug-gap-two-lost-disks-fork.md), [known-03-restart-behind-a-cut](bug-known-03-restart-behind-a-cut.md), [known-27-wiped-old-set-vouches](bug-known-27-wiped-old-set-vouches.md),
  [lone-node-vote-blocks-new-disks](bug-lone-node-vote-blocks-new-disks.md), [moved-validators-never-resume-consumer](bug-moved-validators-never-resume-consumer.md), [new-disks-in-a-halt-with-votes](bug-new-disks-in-a-halt-with-votes.md), [retired-under-a-lock](bug-retired-under-a-lock.md),
  [old-disks-vouch-for-each-other](bug-old-disks-vouch-for-each-other.md), [read-only-keys-keep-ledger-down](bug-read-only-keys-keep-ledger-down.md), [restart-on-one-link-races-rounds](bug-restart-on-one-link-races-rounds.md), [standby-never-recovers](bug-standby-never-recovers.md),
  [standby-wiped-in-halt](bug-standby-wiped-in-halt.md), [two-restored-backups-fork](bug-two-restored-backups-fork.md), [wiped-founder-sees-twin](bug-wiped-founder-sees-twin.md)
- **Stale answers from a node that was cut off, frozen or slow:**
  [clock-step-on-far-link-never-serves](bug-clock-step-on-far-link-never-serves.md), [handover-leaves-stale-node](bug-handover-leaves-stale-node.md), [paused-node-serves-stale](bug-paused-node-serves-stale.md),
  [replay-greeting-hides-handover](bug-replay-greeting-hides-handover.md), [returning-node-serves-stale](bug-returning-node-serves-stale.md), [slow-clock-hides-slow-link](bug-slow-clock-hides-slow-link.md),
  [slow-link-serves-stale](bug-slow-link-serves-stale.md), [thawed-node-answers-old-state](bug-thawed-node-answers-old-state.md), [thawed-node-believes-wiped-peer](bug-thawed-node-believes-wiped-peer.md),
  [wiped-node-forgets-handover](bug-wiped-node-forgets-handover.md), [wiped-peer-vouches-for-stale-node](bug-wiped-peer-vouches-for-stale-node.md)
- **Peers of releases 0.1 and 0.2:**
  [follower-of-older-peers-stops](bug-follower-of-older-peers-stops.md), [old-peers-vouch-over-slow-link](bug-old-peers-vouch-over-slow-link.md), [older-lock-loses-its-block](bug-older-lock-loses-its-block.md),
  [older-peers-behind-cut-halt-never-ends](bug-older-peers-behind-cut-halt-never-ends.md), [older-replay-hides-handover](bug-older-replay-hides-handover.md), [wiped-node-behind-cut-among-old](bug-wiped-node-behind-cut-among-old.md)
- **Long stalls and halts:**
  [gap-halted-consumer-saves-late](bug-gap-halted-consumer-saves-late.md), [gap-halted-consumer-unreadable](bug-gap-halted-consumer-unreadable.md), [rounds-fill-memory](bug-rounds-fill-memory.md),
  [set-shrinks-node-panics](bug-set-shrinks-node-panics.md), [stake-to-stopped-validators-stalls](bug-stake-to-stopped-validators-stalls.md), [stall-grows-empty-blocks](bug-stall-grows-empty-blocks.md),
  [stall-keeps-full-blocks](bug-stall-keeps-full-blocks.md), [two-wiped-quorum-takes-no-packet](bug-two-wiped-quorum-takes-no-packet.md), [votes-rewrite-needs-room](bug-votes-rewrite-needs-room.md),
  [whale-down-halt-never-ends](bug-whale-down-halt-never-ends.md)
- **Slow or distant validators that did not attend:**
  [distant-validator-banned](bug-distant-validator-banned.md), [far-validator-never-attends](bug-far-validator-never-attends.md), [far-validator-never-rejoins](bug-far-validator-never-rejoins.md),
  [gap-delay-bans-honest-validator](bug-gap-delay-bans-honest-validator.md), [slow-disk-never-attends](bug-slow-disk-never-attends.md)
- **Catching up, and thin links:**
  [catch-up-floods-own-link](bug-catch-up-floods-own-link.md), [follower-never-finds-old-blocks](bug-follower-never-finds-old-blocks.md), [followers-delay-sparing](bug-followers-delay-sparing.md),
  [interrupted-restore-spins](bug-interrupted-restore-spins.md), [overtaken-validator-not-told](bug-overtaken-validator-not-told.md), [standby-validators-lock-out-followers](bug-standby-validators-lock-out-followers.md),
  [strangers-starve-catch-up](bug-strangers-starve-catch-up.md), [thin-link-collapses](bug-thin-link-collapses.md), [thin-link-still-bans](bug-thin-link-still-bans.md)
- **Overload:**
  [accepted-expires-after-cut](bug-accepted-expires-after-cut.md), [known-01-full-machines-collapse](bug-known-01-full-machines-collapse.md), [known-02-skip-storms](bug-known-02-skip-storms.md), [known-04-sudden-load-waits](bug-known-04-sudden-load-waits.md),
  [known-08-full-links-collapse](bug-known-08-full-links-collapse.md), [known-31-delayed-height-strands](bug-known-31-delayed-height-strands.md), [restarts-collapse-1950-nodes](bug-restarts-collapse-1950-nodes.md)
- **Wrong clocks on a node:**
  [allowed-clock-halts-consumer](bug-allowed-clock-halts-consumer.md), [fast-clock-never-corrected](bug-fast-clock-never-corrected.md)
- **Floods, and inputs without a bound:**
  [short-answer-gets-room-of-a-page](bug-short-answer-gets-room-of-a-page.md),
  [answer-decodes-to-gigabytes](bug-answer-decodes-to-gigabytes.md), [api-error-echo-takes-memory](bug-api-error-echo-takes-memory.md), [api-large-frames-take-memory](bug-api-large-frames-take-memory.md),
  [api-metrics-held-by-four-calls](bug-api-metrics-held-by-four-calls.md), [free-undelegations-slow-everyone](bug-free-undelegations-slow-everyone.md), [handshake-flood-outruns-throttle](bug-handshake-flood-outruns-throttle.md),
  [padded-packets-fill-blocks](bug-padded-packets-fill-blocks.md)
- **Backups, reboots and abandoned blocks:**
  [cursor-skips-replaced-block](bug-cursor-skips-replaced-block.md),
  [lone-reboot-in-halt-never-resumes](bug-lone-reboot-in-halt-never-resumes.md),
  [abandoned-release-pays-and-returns](bug-abandoned-release-pays-and-returns.md), [copy-drops-backup-key](bug-copy-drops-backup-key.md), [forget-passes-while-reader-replays](bug-forget-passes-while-reader-replays.md),
  [old-home-without-reboot-forks](bug-old-home-without-reboot-forks.md), [restart-forgets-accepted](bug-restart-forgets-accepted.md), [power-cut-forgets-accepted](bug-power-cut-forgets-accepted.md), [hung-disk-hangs-submit](bug-hung-disk-hangs-submit.md), [signer-cannot-forget](bug-signer-cannot-forget.md),
  [signer-snapshot-before-launch-forks](bug-signer-snapshot-before-launch-forks.md), [snapshot-before-upgrade-forks](bug-snapshot-before-upgrade-forks.md),
  [abandon-blocks-all-arrivals](bug-abandon-blocks-all-arrivals.md), [abandon-bricks-passed-validator](bug-abandon-bricks-passed-validator.md), [abandon-halts-consumers](bug-abandon-halts-consumers.md),
  [abandon-loses-later-transfer](bug-abandon-loses-later-transfer.md), [forget-on-stopped-home-skips-guard](bug-forget-on-stopped-home-skips-guard.md), [forget-provider-restarts-consumers](bug-forget-provider-restarts-consumers.md),
  [founders-snapshot-forks](bug-founders-snapshot-forks.md), [linked-backup-before-move-forks](bug-linked-backup-before-move-forks.md), [linked-backup-forks](bug-linked-backup-forks.md),
  [lost-block-and-reboot-waits-silently](bug-lost-block-and-reboot-waits-silently.md), [lost-block-not-named-while-one-is-down](bug-lost-block-not-named-while-one-is-down.md), [moved-clears-earlier-restore](bug-moved-clears-earlier-restore.md),
  [pre-upgrade-disk-signs-twice](bug-pre-upgrade-disk-signs-twice.md), [rebooted-close-below-saved-block](bug-rebooted-close-below-saved-block.md), [restored-host-lacks-first-state](bug-restored-host-lacks-first-state.md),
  [restored-host-lacks-module](bug-restored-host-lacks-module.md),
  [snapshot-after-moved-escapes-r10](bug-snapshot-after-moved-escapes-r10.md)
- **Quick blocks, and slow links:**
  [far-node-times-uplink-late](bug-far-node-times-uplink-late.md), [far-region-never-times-uplink](bug-far-region-never-times-uplink.md), [short-lives-expire-on-thin-links](bug-short-lives-expire-on-thin-links.md), [unspent-amounts-expire](bug-unspent-amounts-expire.md),
  [early-queue-underrates-uplink](bug-early-queue-underrates-uplink.md), [large-backlog-starves-fresh](bug-large-backlog-starves-fresh.md), [large-urgent-never-taken](bug-large-urgent-never-taken.md),
  [burst-across-a-cut-waits](bug-burst-across-a-cut-waits.md), [flood-and-cut-regressions](bug-flood-and-cut-regressions.md), [frozen-named-after-a-minute](bug-frozen-named-after-a-minute.md),
  [stall-amid-stake-move-unreadable](bug-stall-amid-stake-move-unreadable.md), [starved-start-makes-no-block](bug-starved-start-makes-no-block.md),
  [backlog-passed-by-on-thin-links](bug-backlog-passed-by-on-thin-links.md), [newcomers-expire-accepted](bug-newcomers-expire-accepted.md),
  [blocks-closer-than-gap](bug-blocks-closer-than-gap.md), [cut-after-restart-skews-time](bug-cut-after-restart-skews-time.md), [cut-makes-many-talk](bug-cut-makes-many-talk.md),
  [early-vote-panics-after-set-shrinks](bug-early-vote-panics-after-set-shrinks.md), [far-follower-never-serves](bug-far-follower-never-serves.md), [far-validator-outrun-by-quick-blocks](bug-far-validator-outrun-by-quick-blocks.md),
  [lower-balance-drops-accepted](bug-lower-balance-drops-accepted.md), [mistyped-ledger-accepted](bug-mistyped-ledger-accepted.md), [restart-padding-bans-validator](bug-restart-padding-bans-validator.md),
  [slow-flush-banned-on-quick-ledger](bug-slow-flush-banned-on-quick-ledger.md), [slow-path-never-links](bug-slow-path-never-links.md), [stale-uplink-expires-accepted](bug-stale-uplink-expires-accepted.md),
  [stall-keeps-link-full](bug-stall-keeps-link-full.md), [thin-link-depends-on-leaders](bug-thin-link-depends-on-leaders.md), [wide-gap-skips-honest-leaders](bug-wide-gap-skips-honest-leaders.md)

### Bugs: storage

- **Bad sectors and damaged files:**
  [bad-sector-bricks-node](bug-bad-sector-bricks-node.md), [bad-sector-hides-segment](bug-bad-sector-hides-segment.md), [damaged-block-never-refetched](bug-damaged-block-never-refetched.md),
  [mending-drops-what-a-read-error-hid](bug-mending-drops-what-a-read-error-hid.md), [passing-error-stops-ledger](bug-passing-error-stops-ledger.md), [passing-read-error-loses-headers](bug-passing-read-error-loses-headers.md),
  [pruned-bad-sector-never-mended](bug-pruned-bad-sector-never-mended.md), [read-error-amid-pruning-loses-headers](bug-read-error-amid-pruning-loses-headers.md), [read-error-deletes-snapshots](bug-read-error-deletes-snapshots.md),
  [scattered-damage-stops-ledger](bug-scattered-damage-stops-ledger.md)
- **Pruning, full disks and the index:**
  [export-fills-disk](bug-export-fills-disk.md), [fetched-block-called-pruned](bug-fetched-block-called-pruned.md), [full-disk-pruning-loses-certificates](bug-full-disk-pruning-loses-certificates.md),
  [index-after-pruning-never-starts](bug-index-after-pruning-never-starts.md), [index-follower-damaged-first-state](bug-index-follower-damaged-first-state.md), [index-stuck-without-new-blocks](bug-index-stuck-without-new-blocks.md),
  [keep-blocks-cannot-clear-disk](bug-keep-blocks-cannot-clear-disk.md), [known-16-pruned-certificates-lost](bug-known-16-pruned-certificates-lost.md), [pruning-cannot-clear-full-disk](bug-pruning-cannot-clear-full-disk.md)
- **Large states:**
  [download-yields-to-blocks](bug-download-yields-to-blocks.md),
  [download-blocks-engine](bug-download-blocks-engine.md), [free-ledger-fills-disk](bug-free-ledger-fills-disk.md),
  [catch-up-fills-disk](bug-catch-up-fills-disk.md), [follower-evicts-download](bug-follower-evicts-download.md), [recent-ids-page-not-mended](bug-recent-ids-page-not-mended.md)

### Bugs: stake and transfers

- **Shared accounts:**
  [invitation-outlives-its-keys](bug-invitation-outlives-its-keys.md)
- **Who pays for downtime:**
  [ban-makes-order-of-reports-matter](bug-ban-makes-order-of-reports-matter.md), [cutoff-in-pause-spares-leavers](bug-cutoff-in-pause-spares-leavers.md), [early-leaver-skips-downtime-slash](bug-early-leaver-skips-downtime-slash.md),
  [halt-moves-outage-start](bug-halt-moves-outage-start.md), [known-09-downtime-lost-at-retirement](bug-known-09-downtime-lost-at-retirement.md), [known-10-downtime-dodged](bug-known-10-downtime-dodged.md),
  [known-23-late-report-after-unjail](bug-known-23-late-report-after-unjail.md), [known-23-leavers-skip-downtime-slash](bug-known-23-leavers-skip-downtime-slash.md), [leaver-pays-for-later-outage](bug-leaver-pays-for-later-outage.md),
  [paused-window-put-off](bug-paused-window-put-off.md), [paused-window-spares-late-leaver](bug-paused-window-spares-late-leaver.md), [raise-under-way-excuses-nothing](bug-raise-under-way-excuses-nothing.md),
  [relapse-after-jail-spares-leavers](bug-relapse-after-jail-spares-leavers.md), [unjailed-before-upgrade-spares-leavers](bug-unjailed-before-upgrade-spares-leavers.md)
- **Evidence and slashes:**
  [evidence-after-halt-too-old](bug-evidence-after-halt-too-old.md), [gap-penalty-exceeds-stake-at-infraction](bug-gap-penalty-exceeds-stake-at-infraction.md),
  [halted-consumer-ignores-double-sign](bug-halted-consumer-ignores-double-sign.md), [outbox-evidence-stranded](bug-outbox-evidence-stranded.md), [retired-ledger-deletes-evidence](bug-retired-ledger-deletes-evidence.md),
  [spare-relay-stuck-on-old-evidence](bug-spare-relay-stuck-on-old-evidence.md)
- **Withdrawals:**
  [all-in-holder-cannot-leave](bug-all-in-holder-cannot-leave.md), [gap-dead-consumer-freezes-unbonding](bug-gap-dead-consumer-freezes-unbonding.md), [gap-stake-paid-without-acknowledgement](bug-gap-stake-paid-without-acknowledgement.md),
  [interval-vote-freezes-withdrawals](bug-interval-vote-freezes-withdrawals.md), [last-validator-traps-delegators](bug-last-validator-traps-delegators.md), [latest-payout-too-early](bug-latest-payout-too-early.md),
  [provider-fee-vote-locks-stake](bug-provider-fee-vote-locks-stake.md), [redelegate-all-refused](bug-redelegate-all-refused.md), [stake-show-too-much-work](bug-stake-show-too-much-work.md)
- **Votes, and retirement by timeout:**
  [gap-relay-outage-ends-consumer](bug-gap-relay-outage-ends-consumer.md), [healthy-consumer-retired](bug-healthy-consumer-retired.md), [ninth-vote-drops-the-first](bug-ninth-vote-drops-the-first.md),
  [vote-by-ignores-older-periods](bug-vote-by-ignores-older-periods.md), [vote-restarts-retirement](bug-vote-restarts-retirement.md), [withdraw-refused-by-margins](bug-withdraw-refused-by-margins.md),
  [withdraw-says-done-but-vote-counts](bug-withdraw-says-done-but-vote-counts.md)
- **Transfers and fees:**
  [bare-packets-hold-back-transfers](bug-bare-packets-hold-back-transfers.md), [fresh-fees-wait-for-backlog](bug-fresh-fees-wait-for-backlog.md), [gap-fee-backlog-takes-longer](bug-gap-fee-backlog-takes-longer.md),
  [known-19-transfer-flood-fails-others](bug-known-19-transfer-flood-fails-others.md), [refused-arrivals-close-the-exit](bug-refused-arrivals-close-the-exit.md), [reserves-miss-old-launches](bug-reserves-miss-old-launches.md),
  [spared-destination-still-fails](bug-spared-destination-still-fails.md)
- **Relays:**
  [new-link-waits-a-block](bug-new-link-waits-a-block.md), [relay-misses-former-validators](bug-relay-misses-former-validators.md), [relay-sticks-to-cut-off-node](bug-relay-sticks-to-cut-off-node.md),
  [spare-relay-never-follows-moves](bug-spare-relay-never-follows-moves.md), [star-halt-needs-hubs-relay](bug-star-halt-needs-hubs-relay.md)
- **Issuers, fee pools and loans:**
  [pause-on-shared-link-costs-blocks](bug-pause-on-shared-link-costs-blocks.md), [stall-freezes-last-exits](bug-stall-freezes-last-exits.md),
  [asset-show-hides-refused-freeze](bug-asset-show-hides-refused-freeze.md), [copy-accrues-while-paused](bug-copy-accrues-while-paused.md), [fee-pool-fills-whole-queue](bug-fee-pool-fills-whole-queue.md),
  [fee-pool-passes-issuers-list](bug-fee-pool-passes-issuers-list.md), [freeze-from-before-upgrade-accrues](bug-freeze-from-before-upgrade-accrues.md), [freeze-waives-vital-splits-releases](bug-freeze-waives-vital-splits-releases.md),
  [frozen-borrower-is-liquidated](bug-frozen-borrower-is-liquidated.md), [frozen-pool-liquidates-all](bug-frozen-pool-liquidates-all.md), [full-state-blocks-freeze-and-key-change](bug-full-state-blocks-freeze-and-key-change.md),
  [old-program-keeps-refusal](bug-old-program-keeps-refusal.md), [pause-refused-by-full-ledger](bug-pause-refused-by-full-ledger.md), [pause-waits-behind-freezes](bug-pause-waits-behind-freezes.md),
  [unpause-stuck-behind-freezes](bug-unpause-stuck-behind-freezes.md), [upgraded-ledger-never-takes-issued](bug-upgraded-ledger-never-takes-issued.md)
- **Proofs and settings:**
  [far-node-takes-no-packet](bug-far-node-takes-no-packet.md), [minority-records-hide-absence](bug-minority-records-hide-absence.md), [old-votes-forgotten](bug-old-votes-forgotten.md),
  [two-outlines-unpunished](bug-two-outlines-unpunished.md),
  [one-liar-drops-evidence](bug-one-liar-drops-evidence.md),
  [evidence-expires-early-after-halt](bug-evidence-expires-early-after-halt.md), [halt-without-provider-answers-nothing](bug-halt-without-provider-answers-nothing.md), [last-handover-hides-double-sign](bug-last-handover-hides-double-sign.md),
  [order-of-proofs-changes-slash](bug-order-of-proofs-changes-slash.md), [outage-retires-healthy-consumer](bug-outage-retires-healthy-consumer.md), [signed-withdrawal-leaves-vote](bug-signed-withdrawal-leaves-vote.md),
  [slower-blocks-eat-retire-slack](bug-slower-blocks-eat-retire-slack.md), [two-motions-stop-provider](bug-two-motions-stop-provider.md), [vote-on-periods-stops-provider](bug-vote-on-periods-stops-provider.md)
- **Transfers after a stall or a forced loss:**
  [search-keeps-void-payments](bug-search-keeps-void-payments.md), [successor-blames-its-lease](bug-successor-blames-its-lease.md),
  [return-unpaid-after-abandon](bug-return-unpaid-after-abandon.md), [repeat-missed-behind-late-transfer](bug-repeat-missed-behind-late-transfer.md),
  [delivered-transfer-reads-returned](bug-delivered-transfer-reads-returned.md), [providers-number-used-twice](bug-providers-number-used-twice.md), [returned-transfer-reads-delivered](bug-returned-transfer-reads-delivered.md),
  [routed-transfer-arrives-twice](bug-routed-transfer-arrives-twice.md), [passed-on-transfer-lost-after-second-fault](bug-passed-on-transfer-lost-after-second-fault.md), [equal-transfer-taken-for-repeat](bug-equal-transfer-taken-for-repeat.md),
  [lost-passage-leaves-books-short](bug-lost-passage-leaves-books-short.md), [retained-fills-state](bug-retained-fills-state.md), [delivered-transfer-refunded-too](bug-delivered-transfer-refunded-too.md), [lost-arrival-reads-delivered](bug-lost-arrival-reads-delivered.md),
  [flood-after-stall-starves-arrivals](bug-flood-after-stall-starves-arrivals.md), [older-reader-paid-twice](bug-older-reader-paid-twice.md), [second-abandon-loses-transfer](bug-second-abandon-loses-transfer.md)

### Bugs: the end of a ledger

- **Closings, and validators that leave:**
  [clock-warning-leaver-safe](bug-clock-warning-leaver-safe.md), [ended-ledger-never-closes](bug-ended-ledger-never-closes.md), [known-11-unknown-for-ever](bug-known-11-unknown-for-ever.md),
  [last-holder-leaves-with-closings](bug-last-holder-leaves-with-closings.md), [leaver-never-safe-after-forced-takeover](bug-leaver-never-safe-after-forced-takeover.md),
  [leaver-never-safe-after-stayers-failover](bug-leaver-never-safe-after-stayers-failover.md), [leaver-safe-before-closing](bug-leaver-safe-before-closing.md), [leaver-safe-with-unheard-closing](bug-leaver-safe-with-unheard-closing.md),
  [move-after-failover-never-closes](bug-move-after-failover-never-closes.md), [node-started-at-retirement-is-not-told](bug-node-started-at-retirement-is-not-told.md), [private-apis-never-final](bug-private-apis-never-final.md),
  [private-apis-rotation-unknown](bug-private-apis-rotation-unknown.md), [replay-erases-closings](bug-replay-erases-closings.md), [rotated-keys-never-close](bug-rotated-keys-never-close.md),
  [rotation-strands-retired-ledger](bug-rotation-strands-retired-ledger.md), [safe-to-stop-too-early](bug-safe-to-stop-too-early.md), [slot-reuse-strands-late-validator](bug-slot-reuse-strands-late-validator.md),
  [slot-taken-before-closing](bug-slot-taken-before-closing.md), [status-safe-before-new-ledger-starts](bug-status-safe-before-new-ledger-starts.md), [untold-holder-forgets-closings](bug-untold-holder-forgets-closings.md),
  [upgraded-nodes-close-too-early](bug-upgraded-nodes-close-too-early.md)
- **Exports and successors:**
  [approval-trusts-a-file](bug-approval-trusts-a-file.md), [busy-node-fails-export](bug-busy-node-fails-export.md), [export-calls-old-state-final](bug-export-calls-old-state-final.md),
  [failed-over-validators-approve-stale](bug-failed-over-validators-approve-stale.md), [force-for-program-waives-takeover-check](bug-force-for-program-waives-takeover-check.md),
  [forced-takeover-from-height-0](bug-forced-takeover-from-height-0.md), [funded-takeover-cannot-pass](bug-funded-takeover-cannot-pass.md), [gap-successor-drops-saved-payment](bug-gap-successor-drops-saved-payment.md),
  [large-ledger-has-no-successor](bug-large-ledger-has-no-successor.md), [locked-validators-approve-stale](bug-locked-validators-approve-stale.md), [no-export-after-stake-moves](bug-no-export-after-stake-moves.md),
  [no-successor-without-a-block](bug-no-successor-without-a-block.md), [oversized-successor-never-gets-state](bug-oversized-successor-never-gets-state.md), [retired-ledger-moves-under-takeover](bug-retired-ledger-moves-under-takeover.md),
  [second-launch-is-silent-copy](bug-second-launch-is-silent-copy.md), [state-over-1gib-cannot-be-fetched](bug-state-over-1gib-cannot-be-fetched.md), [successor-fee-locks-holders](bug-successor-fee-locks-holders.md),
  [takeover-rolls-version-back](bug-takeover-rolls-version-back.md), [undealt-ledger-has-no-successor](bug-undealt-ledger-has-no-successor.md), [wiped-nodes-confirm-final-export](bug-wiped-nodes-confirm-final-export.md)
- **Reading a retired ledger:**
  [genesis-search-cut-at-5s](bug-genesis-search-cut-at-5s.md), [known-06-retired-receipts-stop-verifying](bug-known-06-retired-receipts-stop-verifying.md),
  [pruned-retired-ledger-refuses-queries](bug-pruned-retired-ledger-refuses-queries.md), [retired-after-restart](bug-retired-after-restart.md), [retired-ledger-unreadable](bug-retired-ledger-unreadable.md),
  [retired-node-forgets-it-is-behind](bug-retired-node-forgets-it-is-behind.md), [retired-node-ignores-tip](bug-retired-node-ignores-tip.md), [rolling-upgrade-keeps-no-tip](bug-rolling-upgrade-keeps-no-tip.md)
- **Which blocks a takeover kept or undid:**
  [history-lists-undone](bug-history-lists-undone.md), [history-lists-what-was-undone-meanwhile](bug-history-lists-what-was-undone-meanwhile.md), [known-30-events-emit-undone-blocks](bug-known-30-events-emit-undone-blocks.md),
  [minority-down-undone-says-succeeded](bug-minority-down-undone-says-succeeded.md), [slow-clock-frozen-node-hides-end](bug-slow-clock-frozen-node-hides-end.md), [slow-clock-undone-says-succeeded](bug-slow-clock-undone-says-succeeded.md),
  [slow-holder-outrun](bug-slow-holder-outrun.md), [ts-calls-undone-payment-expired](bug-ts-calls-undone-payment-expired.md),
  [ts-frozen-first-provider](bug-ts-frozen-first-provider.md), [ts-lineage-on-one-nodes-word](bug-ts-lineage-on-one-nodes-word.md),
  [ts-undone-succeeds-one-provider-node-frozen](bug-ts-undone-succeeds-one-provider-node-frozen.md), [ts-verifies-undone-receipt](bug-ts-verifies-undone-receipt.md), [undone-payment-says-succeeded](bug-undone-payment-says-succeeded.md)
- **Names and ports that passed to another ledger:**
  [first-header-counts-as-growth](bug-first-header-counts-as-growth.md), [follow-never-finds-successor](bug-follow-never-finds-successor.md), [glance-at-reused-port](bug-glance-at-reused-port.md),
  [name-reads-retired-ledger](bug-name-reads-retired-ledger.md), [own-follower-name-reads-retired](bug-own-follower-name-reads-retired.md), [pinned-node-pays-old-currency](bug-pinned-node-pays-old-currency.md),
  [renamed-successor-says-expired](bug-renamed-successor-says-expired.md), [show-expired-at-predecessors-node](bug-show-expired-at-predecessors-node.md),
  [show-expired-past-namesakes-last-blocks](bug-show-expired-past-namesakes-last-blocks.md), [show-expired-while-provider-down](bug-show-expired-while-provider-down.md), [sign-only-guesses-asset](bug-sign-only-guesses-asset.md),
  [ts-follower-by-id-refuses-namesake](bug-ts-follower-by-id-refuses-namesake.md), [ts-never-settles-after-takeover](bug-ts-never-settles-after-takeover.md), [ts-other-ledger-at-the-port](bug-ts-other-ledger-at-the-port.md),
  [vault-cannot-name-predecessor](bug-vault-cannot-name-predecessor.md)
- **Keeping and ending a retired ledger:**
  [load-asks-the-slots-new-ledger](bug-load-asks-the-slots-new-ledger.md), [successor-loses-the-reserve](bug-successor-loses-the-reserve.md), [successors-id-reads-as-nothing](bug-successors-id-reads-as-nothing.md),
  [account-show-hides-retired-keys](bug-account-show-hides-retired-keys.md), [approve-of-nothing-succeeds](bug-approve-of-nothing-succeeds.md), [courier-rekeyed-blocks-closings](bug-courier-rekeyed-blocks-closings.md),
  [damaged-last-state-stays-damaged](bug-damaged-last-state-stays-damaged.md), [early-end-leaves-no-empty-copy](bug-early-end-leaves-no-empty-copy.md), [end-vote-cannot-agree](bug-end-vote-cannot-agree.md),
  [follower-never-serves-after-vote](bug-follower-never-serves-after-vote.md), [frozen-spends-on-successor](bug-frozen-spends-on-successor.md), [large-slot-reuse](bug-large-slot-reuse.md),
  [late-header-bars-successor](bug-late-header-bars-successor.md), [leavers-take-last-state](bug-leavers-take-last-state.md), [new-hosts-lose-retired-ledger](bug-new-hosts-lose-retired-ledger.md),
  [retiring-ledger-false-lag-alert](bug-retiring-ledger-false-lag-alert.md), [reused-slot-ends-old-receipts](bug-reused-slot-ends-old-receipts.md), [second-rotation-drops-closing-key](bug-second-rotation-drops-closing-key.md),
  [signer-pages-for-retired-ledger](bug-signer-pages-for-retired-ledger.md), [successor-drops-block-gap](bug-successor-drops-block-gap.md), [unrebuilt-retired-ledger-unreadable](bug-unrebuilt-retired-ledger-unreadable.md),
  [unrun-ledger-never-ends](bug-unrun-ledger-never-ends.md)

### Bugs: clients

- **A transaction's fate:**
  [after-calls-saved-expired](bug-after-calls-saved-expired.md), [expired-send-takes-minutes](bug-expired-send-takes-minutes.md), [fast-clock-pay-hangs](bug-fast-clock-pay-hangs.md),
  [follower-undecided-at-exact-expiry](bug-follower-undecided-at-exact-expiry.md), [go-resend-says-expired](bug-go-resend-says-expired.md), [resend-says-sign-again](bug-resend-says-sign-again.md),
  [ts-halted-refusal-but-held](bug-ts-halted-refusal-but-held.md), [ts-junk-delays-expiry](bug-ts-junk-delays-expiry.md), [ts-refused-but-saved](bug-ts-refused-but-saved.md),
  [ts-refused-resend-pays-twice](bug-ts-refused-resend-pays-twice.md)
- **Events, cursors and history:**
  [events-run-on-at-slow-blocks](bug-events-run-on-at-slow-blocks.md), [follow-quits-when-archive-restarts](bug-follow-quits-when-archive-restarts.md), [follower-quits-after-outage](bug-follower-quits-after-outage.md),
  [history-asks-at-each-page](bug-history-asks-at-each-page.md), [known-13-history-omits-lines](bug-known-13-history-omits-lines.md), [plain-events-need-provider](bug-plain-events-need-provider.md),
  [provider-cursor-skips-deposits](bug-provider-cursor-skips-deposits.md), [quiet-follower-cannot-resume](bug-quiet-follower-cannot-resume.md), [ts-empty-account-reads-everyone](bug-ts-empty-account-reads-everyone.md),
  [ts-events-end-at-stale-node](bug-ts-events-end-at-stale-node.md), [ts-events-end-early-after-restart](bug-ts-events-end-early-after-restart.md), [wrong-clock-events-never-end](bug-wrong-clock-events-never-end.md)
- **Receipts and old sets:**
  [gap-vault-cannot-verify-old-receipt](bug-gap-vault-cannot-verify-old-receipt.md), [known-29-stripped-receipt-verifies](bug-known-29-stripped-receipt-verifies.md), [paid-set-shown-liable](bug-paid-set-shown-liable.md),
  [receipt-added-field-verifies](bug-receipt-added-field-verifies.md), [refresh-keeps-forged-receipt](bug-refresh-keeps-forged-receipt.md), [ts-receipt-from-old-checkpoint](bug-ts-receipt-from-old-checkpoint.md),
  [ts-receipt-loses-bom](bug-ts-receipt-loses-bom.md), [vault-misses-receipt-of-quiet-home](bug-vault-misses-receipt-of-quiet-home.md)
- **Silent nodes, short deadlines and thin links:**
  [go-stuck-below-27kb](bug-go-stuck-below-27kb.md), [junk-holds-follower](bug-junk-holds-follower.md), [query-hides-why-nodes-cannot-answer](bug-query-hides-why-nodes-cannot-answer.md),
  [short-deadline-needs-provider](bug-short-deadline-needs-provider.md), [short-deadline-spent-on-frozen-provider](bug-short-deadline-spent-on-frozen-provider.md),
  [short-deadline-stuck-at-first-deposit](bug-short-deadline-stuck-at-first-deposit.md), [slow-blocks-unusable-without-provider](bug-slow-blocks-unusable-without-provider.md),
  [thin-link-reader-stuck-for-good](bug-thin-link-reader-stuck-for-good.md), [thinner-link-still-stuck](bug-thinner-link-still-stuck.md), [ts-hangs-on-half-answer](bug-ts-hangs-on-half-answer.md),
  [ts-provider-liar-keeps-turn](bug-ts-provider-liar-keeps-turn.md), [ts-thin-link-reader-stuck](bug-ts-thin-link-reader-stuck.md)
- **Following validators that move:**
  [follower-home-never-learns-moves](bug-follower-home-never-learns-moves.md), [go-client-keeps-its-urls](bug-go-client-keeps-its-urls.md), [go-merge-never-follows](bug-go-merge-never-follows.md),
  [merge-moves-profile-back](bug-merge-moves-profile-back.md), [merge-undoes-fresh-network-file](bug-merge-undoes-fresh-network-file.md), [short-runs-never-follow](bug-short-runs-never-follow.md),
  [ts-client-keeps-its-urls](bug-ts-client-keeps-its-urls.md), [ts-dies-of-published-address](bug-ts-dies-of-published-address.md), [ts-profile-loses-ports-and-currency](bug-ts-profile-loses-ports-and-currency.md)
- **Batches that paid twice, stuck or misreported:**
  [batch-repeats-old-failure](bug-batch-repeats-old-failure.md),
  [batch-cut-copy-pays-twice](bug-batch-cut-copy-pays-twice.md), [batch-ignores-fee-credit](bug-batch-ignores-fee-credit.md), [batch-ignores-first-state-takeover](bug-batch-ignores-first-state-takeover.md),
  [batch-linked-folder-pays-twice](bug-batch-linked-folder-pays-twice.md), [batch-lists-unchecked-rows-as-paid](bug-batch-lists-unchecked-rows-as-paid.md), [batch-lost-journal-pays-twice](bug-batch-lost-journal-pays-twice.md),
  [batch-pays-twice-on-copy](bug-batch-pays-twice-on-copy.md), [batch-pays-twice-on-guessed-asset](bug-batch-pays-twice-on-guessed-asset.md), [batch-refused-row-blocks-rest](bug-batch-refused-row-blocks-rest.md),
  [batch-relinked-file-pays-twice](bug-batch-relinked-file-pays-twice.md), [batch-stuck-after-fast-clock](bug-batch-stuck-after-fast-clock.md), [batch-stuck-after-takeover](bug-batch-stuck-after-takeover.md),
  [batch-unchecked-with-provider-up](bug-batch-unchecked-with-provider-up.md), [batch-waits-for-other-ledger](bug-batch-waits-for-other-ledger.md), [copy-pays-undone-rows](bug-copy-pays-undone-rows.md),
  [ctrl-c-batch-says-none-paid](bug-ctrl-c-batch-says-none-paid.md), [damaged-label-hides-batch](bug-damaged-label-hides-batch.md), [finished-batch-leaves-marker](bug-finished-batch-leaves-marker.md),
  [gap-changed-batch-pays-twice](bug-gap-changed-batch-pays-twice.md), [grandparent-export-pays-twice](bug-grandparent-export-pays-twice.md), [overlap-advice-leaves-row-unpaid](bug-overlap-advice-leaves-row-unpaid.md),
  [refused-batch-counts-as-partly-paid](bug-refused-batch-counts-as-partly-paid.md), [suspended-batch-says-undone-paid](bug-suspended-batch-says-undone-paid.md), [two-runs-race-for-a-marker](bug-two-runs-race-for-a-marker.md),
  [upgrade-strands-unfinished-batch](bug-upgrade-strands-unfinished-batch.md)
- **Tables and flags that were misread:**
  [batch-currency-word-pays-other-number](bug-batch-currency-word-pays-other-number.md), [batch-ditto-marks-drop-rows](bug-batch-ditto-marks-drop-rows.md), [batch-pays-balance-column](bug-batch-pays-balance-column.md),
  [batch-pays-gross-beside-netamount](bug-batch-pays-gross-beside-netamount.md), [batch-stray-comma-pays-other-number](bug-batch-stray-comma-pays-other-number.md), [empty-after-pays-anyway](bug-empty-after-pays-anyway.md),
  [flag-slips-pay-or-drop](bug-flag-slips-pay-or-drop.md), [sheets-currency-gaps](bug-sheets-currency-gaps.md)
- **The explorer:**
  [explorer-activity-of-missing-blocks](bug-explorer-activity-of-missing-blocks.md), [explorer-activity-rows](bug-explorer-activity-rows.md), [explorer-calls-dead-validator-back](bug-explorer-calls-dead-validator-back.md),
  [explorer-counts-all-updates-missing](bug-explorer-counts-all-updates-missing.md), [explorer-hides-unread-currencies](bug-explorer-hides-unread-currencies.md), [explorer-search-denies-pruned](bug-explorer-search-denies-pruned.md),
  [explorer-shows-memo-as-account](bug-explorer-shows-memo-as-account.md), [known-25-naming-the-down](bug-known-25-naming-the-down.md)
- **Statements, batches and the TypeScript client:**
  [booked-pay-hides-later-payment](bug-booked-pay-hides-later-payment.md), [both-homes-refused](bug-both-homes-refused.md), [preview-misses-already-done](bug-preview-misses-already-done.md),
  [two-homes-asset-spelling-pays-twice](bug-two-homes-asset-spelling-pays-twice.md),
  [batch-calls-void-row-paid](bug-batch-calls-void-row-paid.md), [cut-off-holder-confirms-void-row](bug-cut-off-holder-confirms-void-row.md), [old-batch-fails-at-late-follower](bug-old-batch-fails-at-late-follower.md),
  [future-search-since-pays-twice](bug-future-search-since-pays-twice.md), [since-needs-unrelated-predecessor](bug-since-needs-unrelated-predecessor.md), [slow-reader-gets-no-events](bug-slow-reader-gets-no-events.md),
  [two-homes-pay-batch-twice](bug-two-homes-pay-batch-twice.md),
  [batch-stops-with-fast-clock](bug-batch-stops-with-fast-clock.md), [batch-hangs-on-stopped-ledger](bug-batch-hangs-on-stopped-ledger.md), [ts-failed-says-sign-afresh](bug-ts-failed-says-sign-afresh.md),
  [ts-follower-falls-behind-deposits](bug-ts-follower-falls-behind-deposits.md), [session-over-before-it-is-valid](bug-session-over-before-it-is-valid.md), [kept-search-counts-unchecked](bug-kept-search-counts-unchecked.md), [ts-odd-patience-fails-calls](bug-ts-odd-patience-fails-calls.md),
  [balance-mixes-two-blocks](bug-balance-mixes-two-blocks.md), [batch-refused-after-takeover](bug-batch-refused-after-takeover.md), [batch-stalls-behind-nginx](bug-batch-stalls-behind-nginx.md),
  [batch-stops-at-builders-check](bug-batch-stops-at-builders-check.md), [batch-with-commission-pays-twice](bug-batch-with-commission-pays-twice.md), [commands-mislead-in-small-ways](bug-commands-mislead-in-small-ways.md),
  [delivered-goes-back-in-flight](bug-delivered-goes-back-in-flight.md), [delivered-reverts-after-vote](bug-delivered-reverts-after-vote.md), [denied-headers-cut-statement-short](bug-denied-headers-cut-statement-short.md),
  [false-fee-fails-payments](bug-false-fee-fails-payments.md), [fee-liar-stalls](bug-fee-liar-stalls.md), [follow-silent-at-cut-off-node](bug-follow-silent-at-cut-off-node.md),
  [follow-takes-future-cursor](bug-follow-takes-future-cursor.md), [liars-pose-as-old-nodes](bug-liars-pose-as-old-nodes.md), [look-ups-crawl-on-quick-ledger](bug-look-ups-crawl-on-quick-ledger.md),
  [old-client-misreads-quick-ledger](bug-old-client-misreads-quick-ledger.md), [old-client-misstates-debt](bug-old-client-misstates-debt.md), [one-node-holds-readers-back](bug-one-node-holds-readers-back.md),
  [restored-home-pays-batch-twice](bug-restored-home-pays-batch-twice.md), [search-since-day-pays-twice](bug-search-since-day-pays-twice.md), [sender-calls-undone-payment-saved](bug-sender-calls-undone-payment-saved.md),
  [statement-skips-predecessor](bug-statement-skips-predecessor.md), [table-decimals-pay-a-hundredth](bug-table-decimals-pay-a-hundredth.md), [ts-answer-kills-program](bug-ts-answer-kills-program.md),
  [ts-chained-sends-leak](bug-ts-chained-sends-leak.md), [ts-delivered-called-never-left](bug-ts-delivered-called-never-left.md), [ts-events-fall-behind-quick-ledger](bug-ts-events-fall-behind-quick-ledger.md),
  [ts-expired-for-saved-bytes](bug-ts-expired-for-saved-bytes.md), [ts-follower-silent-at-cut-off-node](bug-ts-follower-silent-at-cut-off-node.md), [ts-forged-header-fails-read](bug-ts-forged-header-fails-read.md),
  [ts-liar-stretches-expiry-proof](bug-ts-liar-stretches-expiry-proof.md), [ts-login-fails-in-browser](bug-ts-login-fails-in-browser.md), [ts-module-fetch-gives-up-at-once](bug-ts-module-fetch-gives-up-at-once.md),
  [ts-name-skips-predecessor](bug-ts-name-skips-predecessor.md), [ts-refused-behind-balancer](bug-ts-refused-behind-balancer.md), [undone-transfer-stays-in-flight](bug-undone-transfer-stays-in-flight.md),
  [until-skips-predecessor](bug-until-skips-predecessor.md), [upgrade-rewrites-old-arguments](bug-upgrade-rewrites-old-arguments.md)
- **Keys, proposals and previews:**
  [change-brings-removed-key-back](bug-change-brings-removed-key-back.md), [copy-counts-funds-abroad](bug-copy-counts-funds-abroad.md), [copy-opens-account-for-removed-key](bug-copy-opens-account-for-removed-key.md),
  [copy-strands-shared-accounts](bug-copy-strands-shared-accounts.md), [first-key-cannot-propose-or-cosign](bug-first-key-cannot-propose-or-cosign.md), [first-state-takes-any-account](bug-first-state-takes-any-account.md),
  [frozen-account-pays-for-others](bug-frozen-account-pays-for-others.md), [guards-use-up-the-reserve](bug-guards-use-up-the-reserve.md), [officer-vetoes-own-removal](bug-officer-vetoes-own-removal.md),
  [passkey-needs-no-pin-or-site](bug-passkey-needs-no-pin-or-site.md), [preview-misstates-work-and-fee](bug-preview-misstates-work-and-fee.md), [preview-of-saved-would-succeed](bug-preview-of-saved-would-succeed.md),
  [preview-passes-unsigned-payer](bug-preview-passes-unsigned-payer.md), [rekeyed-officer-cannot-approve](bug-rekeyed-officer-cannot-approve.md), [session-key-fails-quorums-payment](bug-session-key-fails-quorums-payment.md),
  [shared-issuer-can-never-open](bug-shared-issuer-can-never-open.md), [stripped-signature-fails-payment](bug-stripped-signature-fails-payment.md), [tried-proposal-is-stuck](bug-tried-proposal-is-stuck.md)
- **The explorer's answers:**
  [explorer-misnames-officers](bug-explorer-misnames-officers.md),
  [explorer-loses-displaced-ledger](bug-explorer-loses-displaced-ledger.md),
  [explorer-blind-behind-nginx](bug-explorer-blind-behind-nginx.md), [explorer-calls-retiring-retired](bug-explorer-calls-retiring-retired.md), [explorer-counts-credit-as-funds](bug-explorer-counts-credit-as-funds.md),
  [explorer-ignores-decimals](bug-explorer-ignores-decimals.md), [explorer-keys-hides-down-ledger](bug-explorer-keys-hides-down-ledger.md), [explorer-undone-shown-as-succeeded](bug-explorer-undone-shown-as-succeeded.md)

### Bugs: builders' applications

- **Signing something other than what was given:**
  [builder-capitals-skip-probe](bug-builder-capitals-skip-probe.md), [builder-pads-array-of-strict-items](bug-builder-pads-array-of-strict-items.md), [builder-pads-array-under-a-rule](bug-builder-pads-array-under-a-rule.md),
  [builder-signs-other-than-given](bug-builder-signs-other-than-given.md), [custom-json-signs-other-amount](bug-custom-json-signs-other-amount.md), [default-passes-for-count](bug-default-passes-for-count.md),
  [encoded-form-signs-defaults](bug-encoded-form-signs-defaults.md), [false-description](bug-false-description.md), [namesake-application-signs-wrong-body](bug-namesake-application-signs-wrong-body.md),
  [sound-lists-refused](bug-sound-lists-refused.md), [ts-mint-misorders-attributes](bug-ts-mint-misorders-attributes.md)
- **Code that loops, recurses or crashes:**
  [deep-tx-kills-replay](bug-deep-tx-kills-replay.md), [expired-tx-kills-again](bug-expired-tx-kills-again.md), [known-07-looping-query-hangs-reads](bug-known-07-looping-query-hangs-reads.md),
  [one-argument-makes-block-unreadable](bug-one-argument-makes-block-unreadable.md), [read-of-saved-tx-kills-nodes](bug-read-of-saved-tx-kills-nodes.md), [recursive-handler-kills-nodes](bug-recursive-handler-kills-nodes.md),
  [recursive-query-kills-ledger](bug-recursive-query-kills-ledger.md), [slow-builder-query-starves-reads](bug-slow-builder-query-starves-reads.md)
- **Declarations and versions:**
  [check-skipped-for-pointer-arguments](bug-check-skipped-for-pointer-arguments.md), [dropped-mark-stops-upgrade](bug-dropped-mark-stops-upgrade.md), [freeing-funds-ignores-version](bug-freeing-funds-ignores-version.md),
  [fund-takes-applications-keyless-account](bug-fund-takes-applications-keyless-account.md), [old-program-verifies-wrong-answer](bug-old-program-verifies-wrong-answer.md), [pay-since-breaks-provider](bug-pay-since-breaks-provider.md),
  [twin-collections-unnoticed](bug-twin-collections-unnoticed.md)
- **Modules and arguments:**
  [long-set-up-never-previews](bug-long-set-up-never-previews.md), [looping-previews-block-set-up](bug-looping-previews-block-set-up.md), [runaway-undoes-set-up](bug-runaway-undoes-set-up.md),
  [lazy-table-refused-for-ever](bug-lazy-table-refused-for-ever.md), [slow-handler-passes-trial](bug-slow-handler-passes-trial.md),
  [busy-node-repeats-crashing-trial](bug-busy-node-repeats-crashing-trial.md),
  [module-named-guard-outgrows-limit](bug-module-named-guard-outgrows-limit.md),
  [costly-sender-shuts-out-others](bug-costly-sender-shuts-out-others.md), [module-standstill-says-not-frozen](bug-module-standstill-says-not-frozen.md), [old-module-stops-at-rules-6](bug-old-module-stops-at-rules-6.md),
  [borrowed-collection-shares-keys](bug-borrowed-collection-shares-keys.md), [custom-string-signs-two-ways](bug-custom-string-signs-two-ways.md), [damaged-module-stays-damaged](bug-damaged-module-stays-damaged.md),
  [deletes-take-gigabytes](bug-deletes-take-gigabytes.md), [former-owner-changes-module](bug-former-owner-changes-module.md), [module-checkmove-cannot-ask-isharbors](bug-module-checkmove-cannot-ask-isharbors.md),
  [module-fills-disk](bug-module-fills-disk.md), [module-json-bloats-blocks](bug-module-json-bloats-blocks.md), [module-reads-empty-bank](bug-module-reads-empty-bank.md),
  [native-handler-stops-ledger](bug-native-handler-stops-ledger.md), [other-form-swaps-arguments](bug-other-form-swaps-arguments.md), [slow-module-bans-slower-validator](bug-slow-module-bans-slower-validator.md),
  [unnamed-escrow-takes-payments](bug-unnamed-escrow-takes-payments.md), [upgrades-leak-modules](bug-upgrades-leak-modules.md), [wide-frames-kill-nodes](bug-wide-frames-kill-nodes.md),
  [work-overload-expires-accepted](bug-work-overload-expires-accepted.md)

### Bugs: operating

- **Keys, rotation and failover:**
  [rotation-races-its-own-restart](bug-rotation-races-its-own-restart.md), [signer-revives-spent-key](bug-signer-revives-spent-key.md), [signer-undoes-operators-key](bug-signer-undoes-operators-key.md), [replaced-key-unguarded](bug-replaced-key-unguarded.md),
  [abandoned-failover-kills-network](bug-abandoned-failover-kills-network.md), [damaged-signing-key](bug-damaged-signing-key.md), [failed-rotations-hide-restored-key](bug-failed-rotations-hide-restored-key.md),
  [failover-beside-live-host-stops-provider](bug-failover-beside-live-host-stops-provider.md), [failover-guard-has-gaps](bug-failover-guard-has-gaps.md), [failover-publishes-private-api](bug-failover-publishes-private-api.md),
  [gap-lost-signing-key-stops-ledger](bug-gap-lost-signing-key-stops-ledger.md), [lost-key-rotation-kills-network](bug-lost-key-rotation-kills-network.md), [move-after-failover-never-resumes](bug-move-after-failover-never-resumes.md),
  [prepared-key-not-kept](bug-prepared-key-not-kept.md), [retired-key-stops-validator](bug-retired-key-stops-validator.md), [root-rotation-bricks-validator](bug-root-rotation-bricks-validator.md),
  [rotation-ignores-unstarted-ledger](bug-rotation-ignores-unstarted-ledger.md), [second-rotation-false-key-alarm](bug-second-rotation-false-key-alarm.md), [unregistered-key-not-kept](bug-unregistered-key-not-kept.md),
  [wrong-key-not-reported](bug-wrong-key-not-reported.md)
- **Moving, and addresses:**
  [moved-fails-on-reused-slot](bug-moved-fails-on-reused-slot.md), [backup-brings-its-hold](bug-backup-brings-its-hold.md), [killed-command-leaves-hold](bug-killed-command-leaves-hold.md), [replaced-signer-skips-readers](bug-replaced-signer-skips-readers.md),
  [command-ends-operators-hold](bug-command-ends-operators-hold.md), [forget-skips-unmet-consumer](bug-forget-skips-unmet-consumer.md),
  [bad-api-address-bricks-validators](bug-bad-api-address-bricks-validators.md), [dead-first-resolver-cuts-off](bug-dead-first-resolver-cuts-off.md), [failed-move-cuts-relay-of-spared](bug-failed-move-cuts-relay-of-spared.md),
  [large-validator-cannot-move](bug-large-validator-cannot-move.md), [move-collides-with-own-ports](bug-move-collides-with-own-ports.md), [moved-validators-strand-halted-consumer](bug-moved-validators-strand-halted-consumer.md),
  [needed-validator-cannot-move](bug-needed-validator-cannot-move.md), [restore-leaves-api-at-dead-host](bug-restore-leaves-api-at-dead-host.md)
- **Restarts, upgrades and rollbacks:**
  [canary-restart-spreads-at-crash](bug-canary-restart-spreads-at-crash.md), [failed-restart-spreads-at-crash](bug-failed-restart-spreads-at-crash.md), [known-12-minority-keeps-old-rules](bug-known-12-minority-keeps-old-rules.md),
  [later-release-snapshots-deleted](bug-later-release-snapshots-deleted.md), [overwritten-rollback-destroys-state](bug-overwritten-rollback-destroys-state.md), [planned-restart-skips-programs](bug-planned-restart-skips-programs.md),
  [release-moves-spared-node](bug-release-moves-spared-node.md), [release-starts-on-old-folder](bug-release-starts-on-old-folder.md), [restart-now-drops-plan](bug-restart-now-drops-plan.md),
  [restart-stops-at-dead-node](bug-restart-stops-at-dead-node.md), [retried-restart-idles-next-node](bug-retried-restart-idles-next-node.md), [retried-restart-kills-next-node](bug-retried-restart-kills-next-node.md),
  [rollback-of-held-node-destroys-state](bug-rollback-of-held-node-destroys-state.md), [rollback-passes-held-consumer](bug-rollback-passes-held-consumer.md), [upgrade-vote-passes-spared-node](bug-upgrade-vote-passes-spared-node.md)
- **Checkpoints and profiles:**
  [altered-checkpoint-stops-provider](bug-altered-checkpoint-stops-provider.md), [checkpoint-renewed-at-founding-pace](bug-checkpoint-renewed-at-founding-pace.md),
  [consent-dates-checkpoint-in-future](bug-consent-dates-checkpoint-in-future.md), [consent-never-renews-unsupervised-home](bug-consent-never-renews-unsupervised-home.md), [damaged-profile-unnoticed](bug-damaged-profile-unnoticed.md),
  [false-history-undoes-join](bug-false-history-undoes-join.md), [follower-trust-never-grows](bug-follower-trust-never-grows.md), [known-05-old-validator-follows-fork](bug-known-05-old-validator-follows-fork.md),
  [lone-validator-doubts-for-ever](bug-lone-validator-doubts-for-ever.md), [mended-profile-is-damaged-again](bug-mended-profile-is-damaged-again.md), [running-node-keeps-old-trust](bug-running-node-keeps-old-trust.md),
  [save-undoes-join](bug-save-undoes-join.md), [standby-outlives-its-trust](bug-standby-outlives-its-trust.md), [standstill-strands-wiped-validator](bug-standstill-strands-wiped-validator.md), [trust-never-grows](bug-trust-never-grows.md),
  [ts-follower-outlives-checkpoint](bug-ts-follower-outlives-checkpoint.md), [unseated-validator-outlives-trust](bug-unseated-validator-outlives-trust.md), [write-back-undoes-join](bug-write-back-undoes-join.md)
- **Hangs, and missing warnings:**
  [approve-hangs-on-frozen-supervisor](bug-approve-hangs-on-frozen-supervisor.md), [false-first-state-delays-start](bug-false-first-state-delays-start.md), [hold-hangs-on-wrapper](bug-hold-hangs-on-wrapper.md),
  [no-alert-after-reboot](bug-no-alert-after-reboot.md), [no-downtime-warning](bug-no-downtime-warning.md), [restored-pruner-starts-no-ledger](bug-restored-pruner-starts-no-ledger.md),
  [slow-first-state-hangs-supervisor](bug-slow-first-state-hangs-supervisor.md), [status-wait-matches-text](bug-status-wait-matches-text.md), [unread-provider-has-no-alert](bug-unread-provider-has-no-alert.md)
- **Restarts and upgrades:**
  [moved-advice-fails-with-signer](bug-moved-advice-fails-with-signer.md), [overlap-advice-pays-twice](bug-overlap-advice-pays-twice.md), [settled-pay-counts-for-two-rows](bug-settled-pay-counts-for-two-rows.md),
  [status-wait-gives-up](bug-status-wait-gives-up.md),
  [answer-from-before-the-end](bug-answer-from-before-the-end.md), [bad-sector-hides-later-blocks](bug-bad-sector-hides-later-blocks.md), [claims-fail-with-many-currencies](bug-claims-fail-with-many-currencies.md),
  [commission-to-stakers-locks-deposits](bug-commission-to-stakers-locks-deposits.md), [cut-handshake-hangs](bug-cut-handshake-hangs.md), [deferred-pay-paid-twice](bug-deferred-pay-paid-twice.md),
  [early-stamp-takes-turns](bug-early-stamp-takes-turns.md), [faulty-callers-fill-carrier](bug-faulty-callers-fill-carrier.md), [follower-past-end-gives-no-history](bug-follower-past-end-gives-no-history.md),
  [founder-forks-though-reached](bug-founder-forks-though-reached.md), [half-sent-requests-delay-neighbours](bug-half-sent-requests-delay-neighbours.md), [halted-name-answers-nothing](bug-halted-name-answers-nothing.md),
  [hostile-node-after-lost-record](bug-hostile-node-after-lost-record.md), [issuer-wins-example-auction](bug-issuer-wins-example-auction.md), [large-launch-takes-minutes](bug-large-launch-takes-minutes.md),
  [late-behind-a-cut-banned](bug-late-behind-a-cut-banned.md), [late-block-hides-takeover](bug-late-block-hides-takeover.md), [left-out-leader-loses-turn](bug-left-out-leader-loses-turn.md),
  [many-addresses-take-strangers-places](bug-many-addresses-take-strangers-places.md), [misled-profile-keeps-false-block](bug-misled-profile-keeps-false-block.md), [mute-host-noticed-late](bug-mute-host-noticed-late.md),
  [name-returns-skips-deposits](bug-name-returns-skips-deposits.md), [old-cut-lengthens-waits](bug-old-cut-lengthens-waits.md), [one-payment-counts-for-two-rows](bug-one-payment-counts-for-two-rows.md),
  [pool-frozen-before-upgrade](bug-pool-frozen-before-upgrade.md), [read-error-hides-block](bug-read-error-hides-block.md), [restarts-slow-full-machine](bug-restarts-slow-full-machine.md),
  [long-waits-near-capacity](bug-long-waits-near-capacity.md),
  [returned-validator-called-down](bug-returned-validator-called-down.md), [small-bids-outlast-their-life](bug-small-bids-outlast-their-life.md), [sound-homes-wait](bug-sound-homes-wait.md),
  [strangers-cut-host-from-signer](bug-strangers-cut-host-from-signer.md), [two-dead-resolvers-fail-commands](bug-two-dead-resolvers-fail-commands.md), [uncovered-bids-drain-one-a-block](bug-uncovered-bids-drain-one-a-block.md),
  [unread-original-forks](bug-unread-original-forks.md), [vote-gives-up-locked-block](bug-vote-gives-up-locked-block.md), [withheld-interest-stays](bug-withheld-interest-stays.md),
  [approve-passes-old-program](bug-approve-passes-old-program.md), [empty-list-flag-means-all](bug-empty-list-flag-means-all.md), [going-back-leaves-rebuilt-programs](bug-going-back-leaves-rebuilt-programs.md),
  [latecomer-restart-never-upgrades](bug-latecomer-restart-never-upgrades.md), [register-ignores-records-stake](bug-register-ignores-records-stake.md), [restart-checks-no-configuration](bug-restart-checks-no-configuration.md),
  [restart-starts-held-nodes](bug-restart-starts-held-nodes.md), [unjail-as-advised-fails](bug-unjail-as-advised-fails.md), [update-api-publishes-dead-address](bug-update-api-publishes-dead-address.md),
  [upgrade-settings-stop-old-release](bug-upgrade-settings-stop-old-release.md)
- **Confinement, secrets and containers:**
  [confined-reads-closes-old-program](bug-confined-reads-closes-old-program.md), [secrets-still-printed](bug-secrets-still-printed.md),
  [confined-index-large-first-state](bug-confined-index-large-first-state.md), [confined-index-needs-tmp](bug-confined-index-needs-tmp.md), [confined-memory-not-bounded](bug-confined-memory-not-bounded.md),
  [confined-node-erases-log](bug-confined-node-erases-log.md), [confined-node-reads-terminal](bug-confined-node-reads-terminal.md), [confined-reads-opens-keys](bug-confined-reads-opens-keys.md),
  [group-mode-stops-start](bug-group-mode-stops-start.md), [launch-and-approve-need-tmp](bug-launch-and-approve-need-tmp.md), [new-group-after-kill-stops-network](bug-new-group-after-kill-stops-network.md),
  [restart-passes-unconfinable-program](bug-restart-passes-unconfinable-program.md), [unconfinable-host-runs-module](bug-unconfinable-host-runs-module.md), [url-name-printed](bug-url-name-printed.md),
  [wrong-file-prints-private-key](bug-wrong-file-prints-private-key.md)
- **Standbys and remote signers:**
  [unlinked-standbys-take-over-slowly](bug-unlinked-standbys-take-over-slowly.md), [takeover-waits-for-checkpoint](bug-takeover-waits-for-checkpoint.md),
  [frozen-supervisor-keeps-node-linked](bug-frozen-supervisor-keeps-node-linked.md), [standbys-lack-voted-block](bug-standbys-lack-voted-block.md),
  [crashing-host-wait-never-doubles](bug-crashing-host-wait-never-doubles.md), [cut-off-hosts-keep-shift](bug-cut-off-hosts-keep-shift.md), [export-blocks-failover](bug-export-blocks-failover.md),
  [frozen-supervisor-hangs-commands](bug-frozen-supervisor-hangs-commands.md), [host-backup-from-before-signer](bug-host-backup-from-before-signer.md), [hung-disk-keeps-shift](bug-hung-disk-keeps-shift.md),
  [mute-host-keeps-shift](bug-mute-host-keeps-shift.md), [remote-signer-loses-damaged-key](bug-remote-signer-loses-damaged-key.md), [remote-signers-cannot-resume](bug-remote-signers-cannot-resume.md),
  [replaced-hosts-serve-stale](bug-replaced-hosts-serve-stale.md), [restarted-signer-misses-dead-hosts](bug-restarted-signer-misses-dead-hosts.md), [shift-drops-waiting-payment](bug-shift-drops-waiting-payment.md),
  [standbys-lock-out-first-hosts](bug-standbys-lock-out-first-hosts.md)

### Bugs: the checks themselves

- **The audit:**
  [audit-counts-idle-votes](bug-audit-counts-idle-votes.md), [audit-misses-late-penalty](bug-audit-misses-late-penalty.md), [audit-misses-votes-on-terms](bug-audit-misses-votes-on-terms.md),
  [audit-waits-for-later-sweeps](bug-audit-waits-for-later-sweeps.md),
  [audit-cannot-use-archive-follower](bug-audit-cannot-use-archive-follower.md),
  [audit-accuses-excused-own-window](bug-audit-accuses-excused-own-window.md), [audit-accuses-lagging-entry](bug-audit-accuses-lagging-entry.md), [audit-accuses-reused-slot](bug-audit-accuses-reused-slot.md),
  [audit-accuses-waiting-raise](bug-audit-accuses-waiting-raise.md), [audit-counts-lost-votes](bug-audit-counts-lost-votes.md), [audit-lax-on-own-downtime](bug-audit-lax-on-own-downtime.md),
  [audit-misses-forgotten-excuse](bug-audit-misses-forgotten-excuse.md), [audit-misses-unrelayed-evidence](bug-audit-misses-unrelayed-evidence.md), [audit-passes-rolled-back-consumer](bug-audit-passes-rolled-back-consumer.md),
  [audit-skips-later-validators](bug-audit-skips-later-validators.md)
- **The witness, and scripts:**
  [one-machine-stake-refused](bug-one-machine-stake-refused.md), [witness-accuses-join-and-leave](bug-witness-accuses-join-and-leave.md), [witness-cannot-fund-clients](bug-witness-cannot-fund-clients.md),
  [witness-mixes-ledgers-after-retirement](bug-witness-mixes-ledgers-after-retirement.md), [witness-skips-consumers](bug-witness-skips-consumers.md), [witness-wants-leaver-running](bug-witness-wants-leaver-running.md)
- **Tests that failed now and then:**
  [flaky-crash-stack](bug-flaky-crash-stack.md), [flaky-mesh-harness](bug-flaky-mesh-harness.md), [flaky-status-race](bug-flaky-status-race.md), [one-refusal-beside-a-late-node](bug-one-refusal-beside-a-late-node.md),
  [sign-only-proposal-gives-up-early](bug-sign-only-proposal-gives-up-early.md),
  [flaky-fuzz-deadline](bug-flaky-fuzz-deadline.md), [flaky-halted-search](bug-flaky-halted-search.md), [flaky-lease-and-pool](bug-flaky-lease-and-pool.md), [flaky-missing-report](bug-flaky-missing-report.md),
  [flaky-receipts](bug-flaky-receipts.md), [flaky-signing](bug-flaky-signing.md), [flaky-simulator-seeds](bug-flaky-simulator-seeds.md), [flaky-slow-flushes](bug-flaky-slow-flushes.md), [flaky-succession](bug-flaky-succession.md)
- **What had not been tested:**
  [dead-parents-untested](bug-dead-parents-untested.md), [never-run-on-real-systems](bug-never-run-on-real-systems.md)
