# The cheap floods that stay

The README listed these as known and untested. One is [a bug](bug-handshake-flood-outruns-throttle.md). The others follow from choices, for the reasons below. No code changed.

| Flood | What it costs others | Why it stays |
| --- | --- | --- |
| Small transactions on a ledger with no fee, or a low one | Disk. An independent tester (a model) filled the last 2.6 MB of one with 60,000 payments. That ledger's node and the provider's stopped, and came back once there was room | They are valid, so they must be saved. Accounts are free, so only a fee tells a flood from use. Validators approve each ledger's fee. `keep_blocks` is off by default, since the blocks that it drops may be the last copies |
| A sender's first burst of transactions that are never saved | Over about 5,000, its entry node is in debt with a leader for seconds | Until a block has passed, it looks just like an honest batch. [A slow start for all](unpaid-transactions.md) would delay each of those by three blocks |
| A faulty leader's padding | Two windows of checks in each of its turns | A validator must check a leader's transactions to learn that they are junk. [The windows](unpaid-transactions.md#a-leaders-junk) bound that |
| Transactions whose `after` never comes | Honest ones that wait are pushed out, and their clients send them again | A predecessor that is late looks like one that never comes. They have room of their own, which bounds the harm |
| Idle connections | Up to 4 s in the kernel's queue, and socket buffers that no budget counts | [A listener that turns over faster](api-budget.md) closes honest connections. The rest is spent before the node sees the caller, and is a firewall's work |
