# Go's sender took one node's refusal as final while the other was only late

**Found by.** A model that ran the client's tests under the race detector on busy cores. The row "says that it is halted" of the table of faulty nodes failed 1 run of 3, with `refused` for a payment that the sound node would have saved.

**Cause.** One node's word is not enough while another could be asked. But a node that owed its first answer for 500 ms counted as one that could not be. So a lie, or a stale `halted`, ended the send.
[An earlier fix](../one-table-of-faulty-nodes.md) had mended that only for a full pool. The TypeScript client already waits for a node that has not answered.

**Fix.** A node that has only been silent may still be asked, until the client's patience is over. A refusal is still reported at once if two nodes give it, or if the others are dead. There is no new timer.

**Cost.** `halted` is reported after 10 s, and not at once, if any node of the profile is frozen or cut off. So is any other refusal, if only one node answers and another is silent.

**Tests.** `TestOneNodesRefusalDoesNotEndASendWhileTheOtherIsLate` failed before, for `halted` and for `fee_too_low`. `TestANodeThatStaysSilentHoldsARefusalUpOnlyForThePatience` shows the bound. The table's rows are unchanged.
Both run the real API server in the test's process. The fix has not been tried on separate processes.
