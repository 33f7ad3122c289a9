# A founder's rolled-back disk forked its ledgers while all its peers were up

Found by an independent tester (a model). **This bug is partly open.**

**How it showed.** One validator founded a network, and its disk was snapshotted. Three more joined. The founder was rolled back with a reboot, and at once signed blocks of its own.
A reader with the first network file got a verified balance of 0 after a payment of 777.

**Cause.** [Rule R10](rebooted-validators.md) asks the validators that the disk knows of. There were no others, so it ended before any peer had dialled.

**Fix.** After a reboot, a validator that seems to be the only one waits 4 s. Running peers redial it within about 2 s. It then fetches their blocks, and rule R9 finds its forgotten vote.
This is a new wait, since no message can show that nobody else exists. Its length is the one after which a ledger already counts as stalled.
Our first version set no alarm, so a true lone validator never woke. `TestRebootsNeedNoOperatorIfAllReturnOrAThirdStaysUp` caught that.

**What is still open.** It forks if no later validator reaches it in those 4 s. So do several founders who are all rolled back together to before anyone joined, since they do not wait.
Such a disk cannot be told from that of a true lone validator after a power cut. Waiting for `validator moved` would close the gap, but would break the promise that a power cut needs no operator.

**Tests.** `TestARolledBackFounderWaitsToBeDialled`. `TestARolledBackFounderThatNobodyCanReachDoesNotFork` is expected to fail. On real processes, a renamed boot mark stood in for the reboot.

**Cost.** A lone validator starts 4 s later after a reboot.
