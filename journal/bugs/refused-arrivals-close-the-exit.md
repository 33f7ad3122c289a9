# A flood of refused arrivals closed the victim's exit

Found by an independent tester (a model), in the area of funds.

**How it showed.** One key on three consumers sent 2,000 transfers a second from each, to an account that a fourth refuses. After a minute every transfer of the victim's own users failed, and
its state grew past its limit without levelling off.

**Cause.** A refused arrival joins the exit with no check, since it has nowhere else to go. A block took up to 3,230 of them, and a packet frees only about 2,170 such entries.

**Fix.** From rules 4 a consumer's block stops taking arrivals at its 1,024th refusal. The flood then waits on the provider, whose queue turns it back at its origins. That leaves the ledger's own users
2,000 plain transfers a block. It is a new threshold, beside the block's other two bounds on arrivals, which count work and not what joins the exit.

The report's first suggestion was to take no arrivals while the exit holds too many returns. By reasoning that can deadlock. The provider stops reading a ledger that has 65,536 transfers waiting for it, so the returns
would never be confirmed, and the ledger would never take one again. A bound for each block needs no state, and always makes progress. Leaving returns out of the pace, the other suggestion, still lets the exit grow, as a packet carries
only about 2,890 of them.

**Test.** `TestAFloodOfRefusedArrivalsLeavesTheExitOpen` in `internal/crosschain/transfer`.

**Cost.** Part of rules 4. Honest arrivals wait in order behind such a flood, which now passes at 1,024 a block: by arithmetic, up to 32 s behind a full queue. A retiring ledger, which returns everything, does so at that pace too.
