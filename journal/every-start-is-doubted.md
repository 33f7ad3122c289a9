# Doubting every start of a supervisor, and why it was taken out

Two designs were built against the originals of moved homes. This one is f15ac503 and 7660e9f7, and **it lost** to [the record's time of reading](originals-and-rollbacks.md). The later sections describe it as it was.

| On real processes | Time of reading | Every start is doubted |
| --- | --- | --- |
| Originals that were copied with `cp -a` | Wait | Wait, unless the start is one of three kinds that are spared |
| Originals that were copied without a trace | **Fork** | Wait, with the same exceptions |
| Two of four restart, and one is down | Go on, unless their homes were read | **Wait for an operator** |
| All restart, and one has a bad key | Go on | **Wait for an operator** |
| Older fault tests that had to change | One | Four |

The fork takes several operators who each start a home that they have moved, against the manual, while the holders of later blocks are down. The wait takes only two crashes beside one outage, with three quarters of the power up, which the first promise covers.
It would also make `validator moved` a habit, and that command is just what switches the doubt off. So the fork stays [an open bug](bugs/unread-original-forks.md). No rule mends both, as the argument below shows.

## The design

A signer [went by its record's times of reading and of change](originals-and-rollbacks.md) to notice that it had been copied. That was wrong both ways: [copies left no trace](bugs/unread-original-forks.md), and [searches left one](bugs/sound-homes-wait.md).

One rule replaces it. A process that opens a record for the first time puts it under [R10](rebooted-validators.md), as after a reboot. The times of reading, and the flag with which Harbor avoided leaving them, are deleted.

## Why no rule does both

Take four equal validators, of which D is down, and restart A and B. In one story nothing else has happened. In the other, their homes were copied through a read-only mount, and the copies made blocks with D while C was cut off.
The disks, the clocks and C's answers are the same in both. So A and B either wait in the first story or fork in the second. A wait ends with one command and a fork never does, so they wait.

## What is spared

| Start | Why |
| --- | --- |
| A node's, under the same supervisor or signer | That process has been there all along. So crashes of nodes cost what they did |
| A new program's at `validator restart` | It takes over the same process, which names its records in the environment. A devnet's supervisors get new processes, and are doubted |
| The first after `init`, `moved` or `--forget` | The command leaves a file, `vouched`, which that start removes |
| That of a validator which makes a quorum with one other that the ledger can do without | One validator's restart must need no operator while one other is down. For all other validators, the rest then hold a third |

[These can still fork](bugs/old-home-without-reboot-forks.md).

## Other options, by reasoning

| Option | Why not |
| --- | --- |
| More signs, such as a time of writing long after the file's creation | It would catch one of the four copies that forked. The others leave nothing on the disk |
| Doubt only after a clean stop | The home of a crashed validator is moved too |
| Doubt only after a long rest | A move and its undoing can be quicker than any limit |
| Let any one validator that has stayed up vouch | It may have been cut off, and the answers would need a second kind of doubt |
| Take the word of whoever listens at an absent validator's address | It would spare the wait for one that has lost its key, but rests safety on an unsigned answer |

## What it costs

- Two of four that restart at once while a third is down wait for it, or for `validator moved` on one of them. Before, that took a reboot or a copy.
- So do three of four if all restart and the fourth has a lost or damaged signing key. Three process tests did that, and now give the operators' word: `TestAValidatorThatLostItsSigningKeyGetsAnother`,
  `TestAValidatorWithTheWrongSigningKeyIsToldEverywhere` and `TestAKeyPreparedBesideAWrongOneIsWrittenBack`.
- A restart of a whole network, or of its only validator, takes 4 s longer.
- Nothing changes for a vote.

On real processes, with four equal stakes and with 60, 20, 10 and 10, these needed no operator: a restart of all, a kill of all, a restart of one, and restarts of three in turn while the fourth was down.
The simulator opens its signers itself, so it has this doubt only where it reboots a machine.
