# Nodes that had lost their data confirmed an old export as final

**Found by.** An independent tester (a model), while testing the fixes for retired ledgers.

**How it showed.** Two of four nodes lost their folders and fetched the 5 blocks of one that was behind. The fourth, which was down, held a payment in block 7. `consumer export` gave block 5 with `final: true`,
and all three approved that successor without `--force`.

**Cause.** `final` counted the nodes that stood at a height, by number, whatever they knew of themselves. `approve` took a wiped node for one that had never held more.

**Fix.** `final` now needs a quorum of [closings](known-11-unknown-for-ever.md), by power, which a wiped or locked node does not give. The count of nodes is gone.
On a host whose node has lost its data, `approve` refuses unless the ledger is closed. `--state FILE --force` still gives later blocks up.

**Why not the client's whole proof.** That also asks that the closers still have stake. A ledger whose validators have since changed their keys would never be `final`, though a successor is launched by the very operators who signed.
So `final` still rests on their word. A ledger that made no block is closed at its genesis.

**Test.** `TestNodesThatHaveLostTheirDataConfirmNoExportAndApproveNoSuccessor`. The tester's script now gets `final: false`.

**Cost.** `final` is false until the nodes have heard of the retirement, while a third of the power is locked on a next block, and with nodes of 0.2.0.
The validator that was only behind still approves, since it knows of nothing later.

[One rule for every approver](locked-validators-approve-stale.md) has since replaced the check for a wiped host.
