# Pruning a full disk could lose certified headers

**Found by.** An independent tester (a model), in the area `storage`.

**How it showed.** In 3 of 10 starts with `keep_blocks` on a full disk, a ledger lost 512 certified headers that the horizon had not passed.

**Cause.** With no room for the `certificates-` file, `removePruned` deleted the segment first and wrote the file from memory. The validator's other nodes took the freed room in between. A crash there did the same.

**Fix.** A segment goes only once its thin form is flushed. Each store keeps `pruned.reserve`, sized at each sealing from the segment's index. On a full disk the thin form is written over it, and the segment's file is renamed
to be the next reserve, so the room is never free for others to take. The plain headers are in the thin form too, which stays until they have their own file.

| Option | Why not |
| --- | --- |
| Keep the bytes in memory and go on trying | A crash still loses them |
| Punch holes in the transactions of a pruned segment | Frees nothing in quiet blocks, which go first, and needs Linux |
| Delete the segment, and make a new reserve afterwards | The same race, one segment later |

**Test.** `TestPruningClearsAFullDiskWhoseFreedRoomOthersTake`, on a disk that gives away whatever is freed; `TestPruningAFullDiskLosesNothingWhereverPowerFails`; `TestAFullDiskWithoutAReserveKeepsItsSegments`.

**Cost.** 0.3 to 5 MB for each node, by arithmetic. A folder of an earlier release has no reserve until it seals a segment, and a copy-on-write file system may refuse to overwrite one. Either then stops with nothing lost, until a few MB are freed.

The power-cut test found that a crash between the two renames left no reserve. A thin file that already has the right bytes is now not written again.

**Copy-on-write, fixed later.** If a reserve that is large enough cannot be overwritten, it is now emptied first, and the segment stays until its thin form is flushed. It also holds noise, since zeros take no room on a file system that compresses.
`TestPruningClearsAFullDiskThatCopiesOnWrite` shows both on a model of such a disk, and no real one was tried. Another program may take the freed room first, and nothing can be freed that a file system's own snapshot holds. The node then stops as before, with nothing lost.
