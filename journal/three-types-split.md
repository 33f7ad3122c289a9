# Splitting the supervisor, the stage and the block store

**The problem.** A review found three types with several jobs each. All were already cut into small files, but every method could reach every field.
So a reader could not tell who changes a field without reading the whole package.

| Type | Methods before | Methods after | Its largest new part | Lines added |
| --- | --- | --- | --- | --- |
| `supervisor` | 77 | 8 | `fleet`, with 14 | 106 |
| `scenario.stage` | 74 | 29 | `siege`, with 20 | 15 |
| `blockstore.Store` | 102 | 10 | `catalog`, with 35 | 43 |

The aim was to add no lines, and that was missed. The new ones declare the parts, connect them, and import what their files need.
No test changed what it asserts, and no stored byte changed. Speed was not measured.

## The supervisor

| Part | Job |
| --- | --- |
| `outlook` | Holds what was last learned from the provider |
| `setups` | Knows the configuration and the program that each node starts from |
| `fleet` | Lists the ledgers that run here, and relays between them |
| `ownProvider` | Reaches the provider through the validator's own node |
| `firstStates` | Fetches and deletes first states |
| `retirees` | Keeps the last states of retired ledgers, and sends their closings |
| `starter` | Starts a node's process |
| `tracker` | Reads the provider, and sets off launches and retirements |
| `roller` | Restarts the nodes one at a time |
| `controlServer` | Takes orders from the home's owner |

No part points to the supervisor, which now only passes on orders and reports the status. At first each part listed all the others that it uses. The starter, the tracker and the roller had nearly
the same list, so they now share one. The parts stay in one package, because most of them handle `ledger` and `process`, whose fields would otherwise have to be exported.

One mutex became two. The `fleet` keeps the old one, and the `outlook` has its own, under which no other lock is taken. The status thus reads launches and ledgers in two steps.
It reads the launches first, so a ledger that has just launched is never missing from both. The relay stays in the `fleet`, since it must change under the same lock as the list of ledgers.

## The stage

Most of its methods served a single scenario. `chaos` already had a type of its own, and now `hostile`, `failover`, `evidence-flood` and `slow-consumer` have one too.
The other scenarios have too little state for a type, so their steps became plain functions. The stage keeps what scenarios share: the load, findings, faults and waits.

## The block store

A `catalog` knows which blocks lie in which files, and reads them. Four parts rest on it. The `writer` adds blocks, the `sweeper` frees the space of pruned ones,
the `ancestry` keeps their headers, and the `finder` looks for transactions. `Store` opens the folder and embeds the parts, so no caller changed. It has the same three locks, taken in the same order.

Repair did not become a part. A read finds the damage and the next ordinary write mends it, so a repairer would have needed the state of both the catalog and the writer.

Each part can still reach all of the catalog, and takes its mutex. Hiding that behind methods would change what happens under one hold of the lock.
