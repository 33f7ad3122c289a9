# Every validator keeps every retired ledger

A retired ledger's blocks and last state used to exist only where its node happened to run. They were lost to [new hosts](bugs/new-hosts-lose-retired-ledger.md),
[leavers](bugs/leavers-take-last-state.md), [a reused slot](bugs/reused-slot-ends-old-receipts.md), [a full disk](bugs/large-slot-reuse.md) and [an old program](bugs/unrebuilt-retired-ledger-unreadable.md).

Now a supervisor runs a node of each retired ledger that the provider lists. One task for each ledger gets the state at its end, from that node or from other validators, and publishes it.
This replaces the walk over running nodes, and the single copy before a slot was given away. The task uses the periods that those had.

## A node without a slot

| Option | Verdict |
| --- | --- |
| Never reuse a slot | A network could launch only 31 ledgers in its life |
| Publish the headers as a file | Receipts would verify, but transactions, events and balances could not be read |
| Serve the old folder from the provider's node | A second kind of server, and a consumer's state in the process that matters most |
| **Move the node to loopback ports, behind the slot's new holder** | Chosen. It is the same node, and the same addresses lead to it |

A call names its ledger in the `Accept` header. A new header would make browsers ask first, which nodes of 0.4.0 refuse.
A peer names its ledger among the protocols of its TLS hello, which those nodes ignore. So no version changes.

## Cost

- One idle process for each retired ledger on each validator, for good. Each took a quorum's approval to launch. Starting them on demand was not built.
- A host serves such a ledger only while the slot's newest node runs there, and is of this release.
- Clients of 0.4.0 name no ledger, so they still cannot read one whose slot is reused.
- A takeover records no state root, so a new host gets that state only by running the blocks.
