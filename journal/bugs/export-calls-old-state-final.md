# `consumer export` called an old state of a retired ledger final

**Found by** an independent tester (a model), once, while testing the fixes for retirement.

**How it showed.** The relays were down from before a ledger's end until its signers were paid, so the provider's tip was old or missing. A node that had missed the end said `caught_up: true` at block 5,
beside `network_height: 34`. On its host, `export` wrote block 5 as `final: true`, without a saved payment.

**Cause.** Three places took "I can prove nothing later" for "there is nothing later". The later headers did not verify, so each dropped them in silence.

| Reader | Before | Now |
| --- | --- | --- |
| The node, and so `balance`, every query and TypeScript's | Answered if it had what the provider had read | Also needs the height that over a third of the power claims, under the old keys or the checkpoint's. A running ledger's tolerance of three blocks no longer applies |
| `consumer export` | `final` unless the provider had read more | Not final if a later block is known, or unless over two thirds of the nodes end at that height |
| `consumer approve` | Compared with its own old copy | Refuses if its own node has heard of a later block, or any node shows one |
| `events`, in Go and TypeScript | Ended at the tip without an error, if a node stood exactly there | Gives the pages that verify, and then fails |
| `tx show` | `unknown`, with the height searched | Unchanged, since that is true |

A later block counts only with a certificate by the set that the header names as its next signers (`IsFollowed`). One node's bare claim would let any validator hold up every takeover.
A quorum that has been paid can forge such a block. That can only make an approver stop and use `--force`, or a reader of events fail after the last true page.

**Wrong guess.** The report's fix was to compare with the own node's `network_height`. That does nothing while the other nodes are down: an old copy among silent nodes looks just like the last one.
So `final` needs nodes that confirm it. Counting the tip as confirmation was dropped too, since a node that [fetches up to the tip](retired-node-ignores-tip.md) stands exactly there.

**Tests.** `TestANodeThatLacksARetiredLedgersLastBlocksPassesNothingOffAsFinal` got `final: true` before the fix. `TestEventsDoNotEndAtTheTipOfALedgerThatWentOn` covers the events.
`TestASuccessorLacksNothingThatAnApproversOwnNodeHeld` pinned `final: true` with every node down, and now wants false.

**Cost.** A dead ledger's export is never `final`, though it launches a successor as before. An export, an approval and the end of a stopped ledger's events each ask all nodes again, for up to 3 s each time if one is frozen.
A node that is behind and hears no peer still answers from what it has, with its height.
