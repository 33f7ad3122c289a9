# The journal

Each entry records a problem, what was tried, and why one option won. It describes Harbor as it was when the entry was written, so a later entry may overrule it.
[The manual](../README.md#manual) describes Harbor as it is now.
A "tester" or a "newcomer" is a model that used Harbor as a user would. Its scripts are not in the repository, and a test or file that an entry names may since have been replaced.

This folder has the design decisions. The bugs are in [a folder of their own](bugs/README.md). When you add an entry, add it here too.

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
| [sealed-records](sealed-records.md) | A seal shows a copy, and what cannot be watched is doubted |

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
| [one-peer-protocol](one-peer-protocol.md) | One peer protocol |
| [cheap-spreading](cheap-spreading.md) | Spreading 150,000 payments a second |
| [helpers-by-power](helpers-by-power.md) | Helpers, when most seats withhold |
| [messages-without-news](messages-without-news.md) | What an idle ledger's messages cost |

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
| [one-steady-window](one-steady-window.md) | One steady window, and quotas in place of credit |
| [what-bounds-a-block](what-bounds-a-block.md) | Leaders trace what bounded each block: why a full host saves less, and why one ledger at its limit is still behind |

### Floods and budgets

| Entry | What it decided |
| --- | --- |
| [api-budget](api-budget.md) | The API has one budget of memory, and whoever holds most gives way |
| [charging-links](charging-links.md) | A link pays for every read and frame, whether or not it makes a message |
| [unpaid-transactions](unpaid-transactions.md) | A pool takes only as many of a sender's transactions as its balance covers |
| [state-limit](state-limit.md) | A ledger's state has a limit and a price, which vital operations are spared |
| [floods-by-design](floods-by-design.md) | The cheap floods that remain, and why each does |
| [single-calls](single-calls.md) | One call for each transaction |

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
| [freezes-go-ahead](freezes-go-ahead.md) | Freezes and pauses overtake a ledger's queue |
| [tabs-for-neighbours](tabs-for-neighbours.md) | What a neighbour adds to a state goes on its tab |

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
| [modules-at-speed](modules-at-speed.md) | Modules at 10,000 transactions a second |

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
| [large-states-at-a-high-rate](large-states-at-a-high-rate.md) | Large states at a high rate |
| [memory-follows-the-load](memory-follows-the-load.md) | Memory follows the load and the machine |
| [restarting-a-busy-ledger](restarting-a-busy-ledger.md) | Recent ids, and restarting a busy ledger |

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
| [planned-restart-from-050](planned-restart-from-050.md) | From 0.5.0 by a planned restart |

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
| [a-flat-pool](a-flat-pool.md) | From the API to the pool, and from a block to its receipts |
| [a-worker-that-only-runs](a-worker-that-only-runs.md) | A worker that only runs |
| [passkeys-and-rehearsals](passkeys-and-rehearsals.md) | What held passkeys and native programs back |

### Measurements

| Entry | What it records |
| --- | --- |
| [where-the-time-goes](where-the-time-goes.md) | The main job on 150 machines, beside its limits, and the loads at which release 0.5.0 breaks |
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
| [a-cheap-load](a-cheap-load.md) | A load that costs a quarter as much, and an audit that keeps up |
| [the-table-from-one-run](the-table-from-one-run.md) | Where the time goes, from one run's files |
| [where-the-time-goes-on-one-machine](where-the-time-goes-on-one-machine.md) | Where the time goes after the pipeline's first changes |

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
| [an-honest-simulator](an-honest-simulator.md) | Rented machines in the simulator, and a table of hard cases |
| [mending-the-recorder](mending-the-recorder.md) | The outside checker, mended and kept |
