# Standbys wait if the first hosts die with a voted block's only copies

Known since [shifts](../shifts.md) were built. **This bug is open.**

**How it shows.** First hosts with over two thirds of the power lock a block and die, and no other node has it. Their signers keep the lock, so the standbys can vote for no other block. The ledger waits for one first host, or for `validator abandon`. Nothing is lost.

**Cause.** A standby follows only final blocks, and a signer holds only the block's hash.

**Options.** These were reasoned through, and none was built.

| Option | Why not |
| --- | --- |
| Drop the lock when nobody supplies the block | A dead host may have saved it and given out a receipt |
| Vote only once the standby has the block | A standby that is down or slow would silence a healthy validator |
| Send it to the standby without waiting | That narrows the gap and does not close it |
| Send it to the signer with the vote | This is the cure. But each block would cross that link and be flushed there before each vote, and the connection's frames and version would have to change |

**Test.** `TestStandbysGoOnWhenAllFirstHostsDieUnderALock` is expected to fail, in the simulator.
