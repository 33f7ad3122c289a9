# The supervisor and the devnet

## The problem

A validator runs 13 ledgers, and cost and toil are why operators left replicated security. So one file
and one command must run them all, and a new ledger must need no restart. The same supervisor runs a
devnet, where 150 of them and 1,950 nodes share one machine. That case set most of the design: with
`pid_max` at 32,768 even threads are scarce, and a test that kills or pauses anything must leave nothing behind.

Figures below are single runs on a 32-core machine that other jobs were using too.

## One process for each ledger

The alternative, all ledgers in one process, would share one heap and one scheduler. A ledger that
overloads or panics would then take the others with it, and a builder's application could not be a
separate installed program. It was not built.

## A socket on standard input

Each child's standard input is one end of a socket pair. It carries the node's configuration and the
list of blocked peers, and its end tells either side that the other has gone. This replaced three things:

- **Signals.** A node with Go's signal handler had 10 threads in a 4-validator devnet. Without it, it has 7
  there, and 5.4 on average in a 150-validator one, where `GOMAXPROCS` is 1.
- **A blocked `wait`.** `exec.Cmd.Wait` holds a thread for each child. The supervisor calls it only after
  the socket has ended, and has 6.5 threads.
- **Watching the parent.** A paused process reads nothing, so Linux also gets `Pdeathsig`. On macOS the
  rule for orphaned process groups should do the same. That compiles, but has not been run.

Each order holds all that the supervisor wants, so nothing queues for a paused node.

## Following the provider

A verified query for every provider block would cost each supervisor a certificate check a second.
Polling less often would slow every launch. Instead the provider's own process reads the list of ledgers
after each block and wakes the supervisor only when it differs. The supervisor then acts on verified
queries. Idle, it takes 0.2 to 0.3 ms of CPU a second and 6.5 MiB. A launch takes payments after 2.4 s,
3.4 s with 100,000 funded accounts, and 6.4 s with 150 validators.

Readiness and warnings come from each node's public API, not from the socket, so "ready" also means
that users are being served.

## Starting 1,950 nodes

The first guess was that everything could start at once, since 150 validators with two ledgers did, in
11.8 s. With 13 ledgers, at low priority on the busy machine, the first node had not caught up after
130 s and 41 core-minutes. Two ledgers pinned to five cores failed the same way, with 515 core-seconds
spent on 22,350 links whose handshakes should need about 30. The likely cause is handshakes that time
out and start again; that was not confirmed.

So a devnet's supervisors start with their nodes held, and it releases a wave of ledgers at a time: about
1,000 links for each core. On the five cores the provider then came up, though the second
ledger stalled. On the whole machine the first six ledgers took about 20 s. That run had started ten
of the 13 by 120 s, with other jobs taking a third of the cores. An idle node of a
150-validator ledger took 14 to 18 ms of CPU a second, which for 1,950 is 27 to 35 cores, so the limit
there is the node's idle cost. See `docs/performance.md` for where that stands.

## Ports

A validator needs 64 ports in a row, most of them for ledgers that do not exist yet, so finding them
free proves little. A devnet holds a UDP socket on each block's first port. The kernel makes that
exclusive among all users and frees it however the devnet ends.

A stopped devnet needs the same ports again, since its addresses are in the provider's state. New devnets
therefore avoid blocks that a stopped one has claimed, through links in the temporary folder. The first
version linked to the devnet's folder. Reusing one path kept 110 dead claims alive, the 352 blocks ran
out, and a stopped devnet lost its ports. A claim now points at a mark that goes with that devnet's files.

The blocks were placed below 32768, where Linux starts its outbound ports by default. Where that range is wider, `devnet up` failed with
"address already in use": between the check of a port and its node's start, the kernel had given it to a relay's connection, or to a
supervisor's control listener. Only peer links shared their ports, and no sharing helps against a listener. Choosing blocks outside the
range is not enough, since `1024 65535` is a common setting. So an exposed port is held by a socket that is bound and does not listen.
The kernel's own choices pass over it, and a node can listen beside it. Handing listeners down from the keeper would do as well, but
a stopped node's port would then accept connections, and the laboratory's faults would no longer look like a dead host.

## Controls

A Unix socket's path is limited to about 100 bytes, which a home in a test's folder passes. The controls
use a loopback port and a token in a file of mode 0600. Whether a supervisor runs is asked of a POSIX
lock, which names its holder, so no stale pid is ever signalled and no token goes to a port that has changed hands.

## Keys

Only the signing key need be on the host. Approval is the operator's transaction, so `auto_approve` needs
that key there too, and is off by default: it would also let anyone fill the 31 consumer slots. Every other
change can be sent from elsewhere with the validator's public record.

A rotation restarts the nodes with both keys before it publishes the new one, so no ledger ever expects a
key that its node lacks. A second rotation is refused until every ledger has taken up the first.

Being outside a consumer's set is not enough to stop, because an update still on its way may seat the
validator. It is safe once that consumer's P has passed the block that removed it for good.

## What the supervisor does, case by case

| In the home | What it is | If it is lost |
| --- | --- | --- |
| `keys/NAME.key` | The operator's key, which controls the validator and its stake. You can encrypt it | You lose the validator and its stake. **Back it up** |
| `signing/N.key` | The keys that sign votes. The signer holds the newest two | While the validator runs, its supervisor writes them back. Otherwise restore them, or replace them. A ledger that needs your vote stops for good without them. **Back them up**, also after each rotation |
| `signed/ID/` | The signer's record of what it has signed on one ledger | The validator waits for the others before it signs there again |
| `validator.toml` | The configuration | Restore it, or write it again |
| `profile.json`, `genesis/`, `states/` | The network, and what each ledger started from | A running supervisor mends them. Otherwise run `network join` again |
| `modules/` | Every ledger's modules, and their machine code | They are fetched from other validators |
| `public/` | What confined nodes see of the home | The supervisor makes it again |
| `retired/` | Each retired ledger's record, and its last state for a takeover | It is written again, if that ledger's node still runs |
| `data/ID-LEDGER/` | One node's blocks and state | The node fetches them from its peers |

| What happens | What the supervisor does |
| --- | --- |
| A node crashes | It starts the node again after 0.2 s, and after up to 15 s if it keeps crashing |
| The provider is down | It starts the consumers anyway |
| A file in `genesis/`, `states/` or `modules/` is damaged | It fetches the file from the network, and verifies it. Other ledgers run meanwhile, unless the file is the provider's genesis |
| A file in `signing/` is deleted or damaged | It writes the key back within ten seconds, and before any restart, if a ledger may still need it. Otherwise the file is passed over |
| `profile.json` is deleted or damaged | It writes back the last good one, and keeps the other as `profile.json.damaged`. A `network join` within a day replaces the profile |
| A validator serves a first state too slowly | It asks others, once the transfer is a minute behind 1 MiB a second. It expects less of each in turn, so a thin link still gets the file |
| Whatever reads the log goes away or stalls | It runs on, as do the nodes. Lines are lost |
| A ledger retires | Its node votes no more, and the supervisor sends the provider its closing. The node stays up for readers until the ledger's end is recorded and a new ledger takes its slot. Its last state is copied to `retired/`, and its data is never deleted |

| Command | Effect |
| --- | --- |
| `validator hold` | Stops a node and keeps it down, for example while you replace its disk |
| `validator release` | Starts it again, and returns once it answers or has crashed. To move the data folder, hold every node, move it, set `data` in `validator.toml`, and release them |
| `validator block --peer NAME` | Refuses links with a peer. Without `--peer`, it lifts every block |
| `validator pause-relay`, `validator resume-relay` | Stops and starts the built-in relay |

Their effects last until the supervisor restarts. The commands reach the supervisor on a loopback port, with a token that only the
home's owner can read. The same port gives `harbor-lab` each node's profiles and its trace of recent blocks.
`harbor relay` runs a spare relay on any machine that has joined the network. It reaches each consumer through the present validators, and through those that have left and are still liable.

The command works in three steps:

1. It checks that each node will find its signing keys, and that its program has the ledger's application, version and rules. If not, nothing is stopped.
2. It restarts each node, and waits for it to catch up. If one makes no progress for two minutes, the command stops there. A node that was already down is passed over, and fails the command at the end unless its ledger is retired.
3. If the program is new, the supervisor restarts on it too. It does not while a node is held or a restart is planned, or if you pass `--ledger`.
   In that case run `validator restart --at now` soon, since an old supervisor runs an old relay.

Nodes that the command did not reach keep their old program and configuration, even through a crash, until the supervisor restarts. `validator status` shows those on an old program.

Install a new version of an application before the validators' vote puts it in force: a node that lacks it stops and says so.
From the moment that the vote passes, `validator status`, the log and an alert say `UPGRADE NEEDED` until you have installed it and restarted.
Upgrading has the steps for each release of Harbor, and says when you can no longer go back.

| In `validator.toml` | Meaning | Default |
| --- | --- | --- |
| `name`, `operator` | The validator, and the account that controls it. Neither can change | |
| `address`, `api` | The published host and base port for peers, and for users. An empty `api` is not published | |
| `peer_listen`, `api_listen` | Where to listen, behind a router or proxy | The published port on every interface; for a loopback address, only there |
| `seeds` | Peer addresses to try besides those on the provider | None |
| `auto_approve` | Approve every launch whose application is installed. Anyone can then take a ledger slot. It needs the operator's key on the host | `false` |
| `approve_modules` | The same for every launch of a module, and for every upgrade that such a ledger's owner proposes. It never moves a native ledger to a module | `false` |
| `unconfined` | Run builders' code without confinement | `false` |
| `confined_memory_mib` | The most memory for a confined node | 4096 |
| `confined_reads` | Further paths that a confined node may read, such as the program that a script under `[programs]` starts | None |
| `data` | The folder for the nodes' data | `data` in the home |
| `keep_blocks` | How many of each ledger's newest blocks to keep at least | 0, which keeps all |
| `signer`, `standby`, `only`, `except` | This host's part in a validator on several machines | None |
| `[programs]` | `application = "/path/to/program"`. It also overrides a built-in application | None |

| Variable | Meaning | Default |
| --- | --- | --- |
| `HARBOR_LOG` | The level of the logs: `debug`, `info`, `warn` or `error`. `--json` makes them JSON | `info` |
| `GOMAXPROCS` | A node's threads. A busy ledger gets more for as long as it needs them, up to the validator's cores | 4 on a machine of 13 cores or more, and otherwise 2 |
| `GOGC` | The percentage by which a heap grows between collections. Whatever you set, a heap may grow by half, up to 40 MiB, and a very small one may triple, up to 10 MiB | 15 |
| `GOMEMLIMIT` | Go's soft limit on each node's memory | None |

The unit waits up to two minutes for NTP to set the clock. It is ready once every node answers, and `systemctl status harbor` then
says whether they have caught up. `systemctl reload harbor` runs `validator restart`. The service has no privileges and can write only to its
home, so a `data` folder elsewhere needs `ReadWritePaths`, and no program may lie under `/home`.

**A private API.** With `validator init --private-api`, the API listens on loopback only and is not published, so users and
other validators never call it. To change a validator that exists, set `api = ''` and `api_listen = '127.0.0.1:26100'` in `validator.toml`, and run
`validator update` and `validator restart`. Give `api_listen` an address on your own network if Prometheus runs on another host.
Clients, and validators that need a first state, depend on published APIs, so some validators must keep theirs open.

A follower keeps its home's checkpoint and `trust_for` up to date. A profile that has not been used for two thirds of the unbonding period is too old to trust. Join
again with a fresh file.

Each validator takes 64 ports between 10240 and 32767, and needs the same ones when the devnet starts again. If another program's connection has taken one, the devnet waits up to a minute for it.

## Room for launches that wait

While a launch waits, another with over twice its deposit can take its name, though never its id. Once that has happened to a
name, `consumer approve` refuses until you pass the `--id` of the launch that you inspected. It also refuses if this host
lacks a native application or its version.

At most 64 launches wait, each with a first state of up to 256 MiB. For a larger one, you bring the file. Anyone can launch, so these files get little room on your disk
until you, or over a third of the power, have approved. The largest deposits get room first, and then the smallest files:

| First state or module | Room |
| --- | --- |
| Up to 256 KiB | Always |
| Larger ones | 32 MiB in all |
| One more that does not fit there | Only on a node that its launcher hands it to, or under `auto_approve` |
| Modules, of up to 16 MiB each | Eight at once. The oldest goes first among equal deposits |

Larger first states get nothing that would leave the disk under 512 MiB free. A file that loses its room is deleted, and
`consumer approve` then fetches it from a node that has it.
