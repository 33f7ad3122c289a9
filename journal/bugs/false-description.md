# Two nodes could make a client sign swapped fields

**Found by.** It was known, and the manual stated it.

**How it showed.** A builder's ledger ran on a devnet of four. The profile had three honest nodes, and two proxies in front of the fourth that swapped `item` and `price` in the description of `sell`.
Plain `harbor` was told twenty times to offer item 1 for 900. Four times it signed, and the ledger saved, an offer of item 900 for 1. With the fix, it signed the right offer all twenty times.

**Cause.** Clients took a description once two URLs gave the same text, or one if they knew only one. URLs cost nothing, and even two validators of 150 are far less than the third that may be faulty.

**Fix.** A node signs its description once with its signing keys, under a label of its own and for its ledger alone. Both clients ask every node at once, and take a text when its signers hold
over a third of the power in the ledger's newest verified header. One of those is honest. It does not matter which node brings a signature.

| Cure | Why not |
| --- | --- |
| Ask more nodes | Nothing ties a URL to stake |
| Weigh each URL by the validator that publishes it | Whoever is on the path of plain HTTP could answer for all, and profiles may list other URLs |
| Put the description's hash in the state | Two builds of one version may describe it differently, as when one adds a query. They would then disagree on the state |
| Put it in the terms | Each such change would need a vote, and running ledgers have none |
| Fall back on two nodes where nodes do not sign | A liar would not sign |

**Queries stay one node's word** for a client that lacks the application's code, since a proof is checked by running that code. They are marked so: `"verified": false`, and `queryUnverified`.
Signing answers would put a signing key to work on every public call, and nodes answer from different heights. No client takes an operation's arguments from such an answer.
`harbor query` signs nothing, so it takes one node's description too, and keeps working with old nodes.

**Test.** `TestAFaultyMinorityCannotChangeWhatAnOperationsFieldsMean` replaces the test of one liar. Its faulty validator has two nodes, and adds its own signature again, a stranger's, one of the true text and one for another ledger.
It fails with the old rule. `web/client/test/devnet.test.ts` has the same on a devnet.

**Cost.** One call to each node for a `tx call`, an `app show` or an `application()`. They now fail if the profile reaches no more than a third of the power, as one that lists a single follower does, or if those validators run 0.2.0.
The builder's program and a shipped description need no node, as before. During an upgrade that changes the text, one of the two texts must have that third.
