# Transfers are withheld after a stall

Operators can give up a block whose transfers another ledger has taken. The block that replaces it gives the same numbers to [new transfers, which were lost](bug-abandon-loses-later-transfer.md).
Nothing in a ledger's state shows that a block was replaced. But the replacement is always late, since nodes must first lose their data and operators must act.

So after any block that comes over `block_interval` and 3 s after its parent, a ledger keeps its new transfers in a collection that no reader's proof reaches. Relays bring the reader's counts at once.
A header from after the stall ends the wait. The reader cannot have taken anything that was withheld, so a count beyond the last offered transfer proves that those numbers are used. After a plain stall there is none, and nothing is returned.

| Other option, by reasoning only | Verdict |
| --- | --- |
| Fail every transfer between a stall and the next packet | Ordinary stalls would fail users' transactions |
| Chain a hash over each link's transfers | Work for every transfer, and it shows a mismatch but not where it began |
| Forced validators prepare only a block with a fresh packet | Cannot work on the provider, which takes no packet that is signed by the set of the height that it is replacing |
| Leave the transfers in the queue, with a mark that readers obey | A relay could leave the mark out of its proof, and a transfer would be both paid and returned |
| A mark in the block, which forced validators demand | No threshold, but every voter needs a new rule, and `--forget` does not know the height |

**The threshold** is new and replaces none. A false alarm only delays transfers, so it is low. It assumes that no quorum of operators replaces a block within that time of its parent,
and that the reader has taken the lost block's packet by then or never does.

**Cost.** After a stall, transfers wait for one more packet from the other side, one or two blocks. That block moves all that was withheld. Each transfer reads one more value.
