# The pace of catching up

A node must catch up if one honest peer has the data and its link is faster than the ledger. It cannot tell a slow link from a silent peer by looking at one question, and anyone may link to it.

| Option | Result |
| --- | --- |
| A fixed wait, and every late question put again | The old rule. On a modelled link it had 64 of 150 blocks after 1.3 times the least time |
| A wait of 20 s | Cures the flood, and lets each silent peer hold a block for 20 s. Not built |
| Late only while the source sends no bytes | A trickle holds a block for ever. Not built |
| A wait that follows the last answer's time | One peer doubles it at each answer, by answering just in time. Not built |
| Strangers only if no validator claims the block | One false claim hides the only archive. Not built |
| **Two lanes, each with a budget of bytes** | Chosen |

Validators have one lane and strangers another, so nothing that a stranger does changes how validators are asked. In a lane:

- Unanswered questions share a budget, also late ones and those whose block has since come from elsewhere. It grows by each answer that took half its time or less, and halves once for a round of late ones.
- Only what is needed next is asked for twice, one copy at a time, and its wait doubles to 16 s.
- The wait itself grows only when a second try is slow too, and halves with each quick answer.
- A prompt answer shows that the link has room, so questions that were already overdue stop counting.

On a link that the peers share equally, with 150 blocks or 50 chunks:

| Peers | Each answer | Link | Time, as a multiple of the least |
| --- | --- | --- | --- |
| 9 | A block of 200 KB | 1 MB/s | 1.03 |
| 30 | A block of 200 KB | 300 KB/s | 1.03 |
| 9 | A block of 4 MB | 6 MB/s | 1.05 |
| 9 | A block of 200 KB | 20 KB/s | 1.10 |
| 6 | A chunk | 500 KB/s | 1.03 |
| 6 | A chunk | 100 KB/s | 1.27 |
| 6 | A chunk | 20 KB/s | 1.37 |

## What failed on the way

**Second tries in turn.** With 49 silent validators next to each other in the list, the doubling wait left a node without one block in a minute. The old rule passed that test. A second try now goes to a source that has
delivered, or else is drawn by power, and 100 blocks take 4.3 s.

**Forgetting a late question after 16 s.** At 20 KB/s the first chunks take longer, so the node never saw a whole answer from which to learn, and gave up each restore after 5 s. A question now stays for a minute, and a download's patience doubles.

## The rules in release 0.4.0

A node without a seat, or a host that stands by, may take itself for caught up on the word of most of the validators that it meets, once it has a block that is newer than its start.

| Rule | So that |
| --- | --- |
| It asks validators first, whatever other peers have been asked. Those take turns, and a new link waits longest | Peers without stake cannot delay it, nor hide the only one that has a block |
| All unanswered requests share a budget of bytes, which grows with prompt answers and halves with a late one. Only what it needs next is asked for twice | It does not flood a thin link |
| Two blocks behind, it leaves its carriers and asks for blocks in no other way. If it stays too far behind to hold the parts of new blocks, it asks validators to send it none. It does not ask while its link is idle | Copies and new blocks do not take the link from those that it needs |
| If asking for copies has not helped, it takes its link for **thin**. It then gives each block 4 s to come by its parts, and seeks no carrier for a leader that it has heard within 2 s. It stops once a copy comes quickly, or a round may have needed its vote | It stays level on a link of 1.2 times its need, after missing some dozens of blocks at first. This does not work with quick blocks |
| If no peer that claims a block gives it, it asks the others in turn, one a second. A follower also swaps a link every few seconds | It finds blocks below a peer's hole, and the one validator that keeps everything |
| If peers twice drop a snapshot before it is whole, blocks get the link to themselves for a time that doubles | A link that is too slow for any snapshot still catches up, if a peer has the blocks |
