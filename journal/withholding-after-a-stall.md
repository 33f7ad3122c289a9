# Transfers are withheld after a stall

Operators can give up a block whose transfers another ledger has taken. The block that replaces it gives the same numbers to [new transfers, which were lost](bugs/abandon-loses-later-transfer.md).
Nothing in a ledger's state shows that a block was replaced. But the replacement is always late, since nodes must first lose their data and operators must act.

So after any block that comes over `block_interval` and 3 s after its parent, a ledger keeps its new transfers in a collection of their own, each with its time. Relays bring the reader's counts at once.
Every reader also records the time of the block from which it last took a transfer. That decides what a withheld transfer is, once the reader has counted its number:

- If the transfer is no younger than that block, the block held it, and the reader took this very one. It is confirmed.
- If it is younger, the reader took another under its number. A consumer returns it. The provider moves it along its queue.

The provider reads a consumer's withheld transfers too, unless the one before has a used number. So a ledger needs no later block to get them out. A consumer reads only what the provider has released.
A header from after the latest stall ends the withholding.

The first design went by counts alone, and hid withheld transfers from every reader. It [froze a ledger's last exits](bugs/stall-freezes-last-exits.md), and could [pay a transfer twice](bugs/abandoned-release-pays-and-returns.md).

| Other option, by reasoning only | Verdict |
| --- | --- |
| Fail every transfer between a stall and the next packet | Ordinary stalls would fail users' transactions |
| Chain a hash over each link's transfers | Work for every transfer, and it shows a mismatch but not where it began |
| Forced validators prepare only a block with a fresh packet | Cannot work on the provider, which takes no packet that is signed by the set of the height that it is replacing |
| Leave the transfers in the queue, with a mark that readers obey | A relay could leave the mark out of its proof, and a transfer would be both paid and returned |
| A mark in the block, which forced validators demand | No threshold, but every voter needs a new rule, and `--forget` does not know the height |

**The threshold** is new and replaces none. A false alarm only delays transfers, so it is low. It assumes that no quorum of operators replaces a block within that time of its parent,
and that the reader has taken the lost block's packet by then or never does.

The block that sorts out used numbers may [itself be read and given up](bugs/second-abandon-loses-transfer.md). A reader on version 5 of the rules records no time, and [can be paid twice](bugs/older-reader-paid-twice.md).

**Cost.** After a stall, the provider's transfers wait for one more packet from the other side, one or two blocks. That block moves all that was withheld. Each transfer reads one more value.
A block that takes transfers writes one more for each sender, and each proof of transfers holds one more.
