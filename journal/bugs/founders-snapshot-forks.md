# A founder's rolled-back disk forked its ledgers while all its peers were up

Found by an independent tester (a model). **This bug is partly open.**

**How it showed.** One validator founded a network, and its disk was snapshotted. Three more joined. The founder was rolled back with a reboot, and at once signed blocks of its own.
A reader with the first network file got a verified balance of 0 after a payment of 777.

**Cause.** [Rule R10](../rebooted-validators.md) asks the validators that the disk knows of. There were no others, so it ended before any peer had dialled.

**Fix.** After a reboot, a validator waits 4 s unless a third of the power that has stayed up vouches for it. At first only a lone validator waited, so several founders who were rolled back together still forked. Running peers redial it within about 2 s. It then fetches their blocks, and rule R9 finds its forgotten vote.
This is a new wait, since no message can show that nobody else exists. Its length is the one after which a ledger already counts as stalled.
Our first version set no alarm, so a true lone validator never woke. `TestRebootsNeedNoOperatorIfAllReturnOrAThirdStaysUp` caught that.

**What is still open.** It forks if no later validator reaches the founders in those 4 s. No rule can mend that while a power cut needs no operator. Take two stories:

1. The founders run alone, and lose power.
2. Their disks are snapshotted at that same moment. Others join, and save blocks. The founders are rolled back and boot, and the others cannot reach them.

The founders have the same disks and get the same messages in both, for as long as the cut lasts, and nothing that they did after the snapshot can have left a mark on it. In the first story they must go on unaided after some time.
In the second, a cut that lasts that long makes it a fork. A longer wait only asks for a longer cut. The one cure is to wait for `validator moved` after every power cut of a whole network, so we keep this as an open bug and not as a limit.

**Tests.** `TestARolledBackFounderWaitsToBeDialled` and `TestFoundersThatAreAllRolledBackWaitToBeDialled`. `TestARolledBackFounderThatNobodyCanReachDoesNotFork` is expected to fail. On real processes, a renamed boot mark stood in for the reboot.

**Cost.** A network starts 4 s later after over two thirds of its power has rebooted.
