# How a signer's record knows that it is a copy

By default [the signer's](signer.md) record lies in the validator's home, so a backup of the home holds it. Two such homes of four, once restored, forked a ledger on real processes within ten seconds.
Nothing in a file's bytes can tell a restore from a restart. Only the file system can.

Only the last option was built. The others were weighed by reasoning.

| Option | Verdict |
| --- | --- |
| One file that names itself, by inode and time of creation | `cp -a` over it keeps both |
| A new such file for each write | Each vote would also create a file and flush its folder |
| One file, renamed at each write | A backup of a running home fails or misses it, since the name that it listed is gone |
| Compare the file's time of change with the record's | No program can set that time. But `chown` changes it too, and Kubernetes may do that at each start |
| **A new file at each start and stop, and the time of change in between** | A vote costs one flush and one `statx`. After a clean stop only the file's identity counts |

## The window

A power cut can keep a write's time and lose its bytes. The file then holds an older record and a later time, just as after a plain `cp`. A lone validator would wait for its operator after such a cut.
So a record allows the signer's own writes for 5 s, and a later write goes to a new file. With blocks a second apart that never happens. A ledger with 10 s between blocks makes a file for each.

Within the window, `cp -a` and `rsync -a` still show, since they set the time of modification back, and a write sets both times alike.
That left a plain `cp` in place, after a kill, within 5 s of the backup's last vote.

## The label

Within the window, the file after such a `cp` is the same as after a power cut, in bytes, identity and times. So the difference must be kept outside the file.
After each flush, and before it signs, the signer puts the write's number in an extended attribute of the folder. That is not flushed. A power cut can leave it behind the record, but never ahead, and a plain `cp` does not touch it.

| Other place for the number, by reasoning | Why not |
| --- | --- |
| A second file | `cp` restores it too |
| The name of an empty file | A backup of a running home fails on the name that has gone |
| An attribute of the record's file | Setting it parts the file's two times, which is how `cp -a` shows |
| None, but a narrower window while the boot id is the same | A shorter window is still one |

`cp -a` restores the label too, and shows by its times as before. On a file system without extended attributes the window stays open. The label also shows a disk that has lost both copies of the newest record, or has lied about a flush. It cost about 0.03 ms a block in one profile.

## Keys that come back without their record

`validator init` makes `signing/1.key` and a blank record. An operator who has lost a home may run it, and then put a backup of the keys in place.
At first the blank record was believed as long as its own key was among the signer's. But a validator that has rotated and destroyed its first key restores only `2.key`, which leaves the new `1.key` where it is.
On a loaded network of four, two validators did that while the only other holder of the newest blocks was down. They replaced saved blocks on both ledgers. Release 0.3.0 waited, since its markers came back with the keys.

The signer could not tell that from a rotation. Now making a key also leaves an empty file, `signed/made-KEY`. A key that is new to a record, and has no such file, makes it count as lost,
and no consumer's record is begun beside it. The same run then waits for the fourth validator, and keeps every receipt.

| Option | Verdict |
| --- | --- |
| Take any new key for a restored one until the first vote | Founders who rotate before their first block would all wait under R4 |
| Hold a record to its keys for good | A lone validator whose key file was damaged and put back would wait for ever |
| Note each key that is made here, and look until the first vote | Built first. It left the fork below |
| **The same at every start, and the loss ends if the key is taken away** | The record names its last eight keys, and has one more flag |

We guessed that a vote shows a record to be the validator's own. It shows only that it once was. Two validators of four failed over to new hosts.
Later their repaired old hosts were given the new hosts' `signing/`, and started while the only other holder of the newest blocks was down. Each record was intact and no copy,
so both signed within two seconds, and replaced saved blocks on both ledgers. Now they wait under R4.

Unlike other losses, this one is judged afresh at each start. So a lone validator that was given a wrong key by mistake goes on once it has its own again. `validator moved` does not end it, since the record has not moved.
The price is a wait under R4 for a key that has never signed but was made elsewhere, or by release 0.3 after a rollback.

Still unnoticed, until [rule R9](forgotten-votes.md): an old host that already knew the key, as when a moved home's original is started again, and a home of 0.3 that is given the key before its first start on 0.4.

## Which way it errs

A record that is wrongly taken for a copy costs a wait under R4, which is a few blocks unless most validators are in it. That happens after a crash followed by `chown`,
and at each mount of a file system that numbers its inodes anew. A rolled-back disk image keeps every stamp, and is not noticed. Only a signer on another disk survives that.

A network that is copied whole has no intact third, so R5 stops it. I considered letting copies vouch for each other when all agree on one height. But backups that were all taken at one moment agree too,
and going on from them would replace saved blocks. So that takes the operators' word, from a third of the power.

## A change of owner after a crash

A lone validator that is killed, given `chown -R` and started waits for `validator moved`. This was looked at again, and left.

With today's files no check can do better. Copy a running home at vote 10, kill it at vote 20, and put the copy back with `rsync -aX --inplace`. Or kill it at vote 10, and run `chown -R`.
Either way the record has its own identity, the bytes, label and time of modification of vote 10, and a later time of change.

| Option | Verdict |
| --- | --- |
| Keep the owner in the record, and excuse a change of it | A restore is often followed by `chown`, and would then pass |
| Each vote also makes a new file that names itself, with no flush | A trial in Python on ext4 took 111 to 117 µs of processor time for a write, against 29 to 32 with the label. That adds about a sixth to the signer's cost. It would cover a kill, but not a power cut, which may bring back an older such file |
| The same, flushed | One more flush before each vote |

So the price falls on every vote, and the gain is one command in a case that loses nothing.

## Tests

`TestCopiesOnARealDisk` uses `cp`, `chmod` and `mv` on the real file system. `TestAPowerCutAtAnyMomentLosesNoVoteAndLooksLikeNoRestore` cuts the power 900 times on a disk that keeps times and loses bytes.
Only ext4 was tried. The code for macOS is compiled and has not been run.

## Each case in release 0.4.0

| What happened to the file | The signer finds |
| --- | --- |
| A crash or power cut, or `mv` within a file system | Its own record |
| A change of owner or mode after a clean stop | Its own record |
| It was made anew, as by `tar`, `rsync`, or `cp` to another folder or machine | A copy, since inode or time of creation differs |
| It was overwritten in place, as by `cp` or `rsync --inplace` | A copy. The signer makes a new file at each start and stop. Between those, it sees that the file changed after the record was written, or that the folder names a later write |
| A change of owner or mode after a crash | A copy, since that looks the same as `cp -a` |
| The whole disk was rolled back, as to a virtual machine's snapshot, or a copy has signed since | **Nothing wrong,** until a block shows a vote that it lacks (R9). R1 and R2 still apply |

The folder names that write in an extended attribute. On a file system without those, one restore in place also goes unnoticed: a `cp` that keeps no times, after a kill, within 5 s of the backup's last vote.
