# Confining a node

## The problem

A builder's native program ran as the validator's user. [The signer](../docs/consensus.md#the-signer) took the keys out of the node, but the node could still open their files.
A module that got past wazero could do the same. The cure had to work under `deploy/harbor.service`, which gives no privilege, namespace or control group.

## Options

| Option | Verdict |
| --- | --- |
| A user or a service for each ledger | It needs root at each launch |
| Namespaces, as in a container | The service forbids them, and so do several distributions |
| The node confines itself | A hostile program would leave that out |
| The supervisor confines one of its threads, and starts the node from it | That thread would share the node's domain, so the node could signal it or read its memory |
| **The supervisor starts its own program, which confines itself and then becomes the node** | No code of the builder's runs first |

Landlock covers files, signals and the ports that a process listens on. It does not cover a file's mode or times, another process's limits, or local sockets, so a filter of system calls forbids those.
Changing a mode reports success and does nothing, since libraries do that to their own files.

Two libraries were considered, and neither is used. go-landlock confines every thread of a running process, and brings in libcap's psx for that, where this needs one thread and three calls.
The filter is a dozen lines of steps, which must also refuse the calls of other architectures.

Linux 6.12 is required because Landlock scopes signals from there on. A filter cannot stand in, since Go signals its own threads, and a node's children have ids that are not known beforehand.

## The public home

A rule for a file follows the inode, and the profile is replaced every few minutes. A rule for its folder would open the keys. So confined nodes get `public/`, which has a copy of the profile and links to the public folders.
The supervisor's watch renews that copy, and so no timer was added.

Machine code is shared read-only. What the supervisor has not compiled, a node compiles into its own data folder.

## A ledger that moves to a module

Harbor's own applications are not confined, and a process cannot be confined afterwards from outside. So such a node stops at the block that brings a module, before it has run any of that, and the supervisor starts it again.
That costs the ledger one restart in its life. Confining every consumer would have spared it, but then every operator on macOS or an older Linux would have had to consent.

## Followers

`harbor node run` has no supervisor, and its home may hold a user's keys. It could have become a confined process itself, but then nothing could renew the home's profile, which lies beside the keys.
So it starts its node as before, with a loader that refuses every module. At the first refusal it starts its own command again as a confined child, and stays only to renew the profile.
One path thus serves a ledger that was launched from a module and one that moves to a module later. This added one timer, which copies the profile to the public home, and the flag `--unconfined`.

## What failed

- On a devnet a founded ledger's genesis is a link out of the validator's home, so the rule for its folder did not cover it.
- Two tests name a script under `[programs]`, which starts a program somewhere else. Opening the script's whole folder could open a user's home, so the operator names such paths in `confined_reads`.

## What remains

- Processor time, the disk and the number of processes have no limit, and the limit on memory is for each process. A control group would bound them all, but needs `Delegate=` and a change of the service's protections.
- A follower that is a builder's own native program is not confined. Its user starts that program directly, so no code of Harbor's runs first.
- The service's new lines were checked against `systemd-analyze syscall-filter`, and not run under systemd. arm64 only compiles.

## What a confined node can do

| A confined node can | It cannot |
| --- | --- |
| Read and write its own ledger's data | Open your keys, the signer's record, the control token or another ledger's data |
| Read the system's files, such as `/usr`, `/opt` and `/etc`, and the network's public files | Read or change any other file |
| Listen on its own two ports, and connect to any host | Take another ledger's port, or use a local socket |
| Ask the signer for its own ledger's votes | Signal or inspect another process |
| Use 4 GiB of memory | |

Your home stays closed wherever it is, and so does anything that it links to. But any other copy of a key under `/etc`, `/opt` or `/usr` is readable, so keep backups elsewhere.

This needs Linux 6.12 or later with Landlock, and no privilege. Elsewhere the supervisor warns as it starts, and runs no builder's code until you set `unconfined = true`.
Decide that before such a ledger launches, since missing its blocks counts as downtime. A follower that you start with `node run` is confined once its ledger runs a module. A builder's own program that you start is not, so give it a home without keys.

- On your host, that program can keep the processors busy, fill the disk, and start further processes that each have their own 4 GiB. It can reach whatever your network lets it.
- If a quorum runs it, it decides what the ledger's blocks say. It can then take all funds on that ledger, also those from other ledgers. It can hold up withdrawals until the ledger is voted out,
  and report honest validators as down, for which the provider punishes them. Your signer still never signs twice.
