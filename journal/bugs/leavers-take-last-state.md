# Leavers were called safe to stop while only they held a last state

**Found by** an independent tester (a model), on real processes.

**How it showed.** Three of four validators left while a ledger retired and the fourth's node was down. Their closings ended it, they stopped as told, and nobody could export it.

**Cause.** A retired ledger was safe to stop as soon as its end was recorded.

**Fix.** Until a successor runs, a leaver that may hold the state waits until a validator in the set serves that state and the last block. Waiting for one who stays was [once a bug](leaver-never-safe-after-stayers-failover.md), because a new host never ran the ledger. Now it does.

**Test.** `TestALeaverStaysUntilAValidatorInTheSetHasARetiredLedger`.

**Cost.** A leaver may wait longer. It takes the other's word for the block, and reads only the first part of the file. If no validator in the set publishes an API, it cannot ask and does not wait.
