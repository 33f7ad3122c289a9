# After a failed flush: write again, or read from the disk

## The problem

A node stops when a flush fails, and its supervisor starts it again 0.2 s later. Recovery read the open segment and
the vote journal, flushed them, and believed them. That is right after a kill. After a failed flush it is not: Linux
has marked the pages as clean, so the second flush succeeds and writes nothing, and reads still find them in memory.

The node then appends behind a hole that it cannot see. A scan ends at the first record without an intact head, so the
next power cut takes every later block and vote too, though each of those was flushed and acknowledged.

Reading the code suggested this. No test could show it, since a failure in `memdisk` was followed by a power cut or lost nothing.
It was then reproduced on Linux 7.3 with ext4 on a loop device, whose image lay in a tmpfs:

1. Append record `a` to a journal, in records of 20,000 bytes.
2. Punch a hole in the image under the journal's next blocks, and fill the tmpfs.
3. Append `b`. Its `fdatasync` fails.
4. Free the tmpfs. In a new process, open the journal and append `c`.
5. Unmount, mount, and open the journal.

## The options

| Recovery | Step 4 finds | Step 5 finds | Settling and reading 146 MB |
| --- | --- | --- | --- |
| Flush, then read (0.1.0) | `a b`, and `c` succeeds | `a`: **the flushed `c` is lost** | 20 ms |
| Flush, drop the cache, read (commit `24eab14`) | **`input/output error`**, at every try | `a` | 34 ms; once 344 ms |
| Write every byte again, flush, read (commit `b12d2d6`, kept) | `a b`, and `c` succeeds | `a b c` | 143 ms |

146 MB is a full segment of 512 blocks with 2,000 payments each, before packing. The times are medians of five on a
virtual machine whose host caches its disk, so a real disk is slower in the last two rows: over a second at 125 MB/s.

Two more were not built:

- **Cut the file back when the flush fails.** That asks a failing disk for one more write, and does nothing if the
  process is killed first.
- **Copy to a new file and rename.** It needs room for a second copy, and a full disk is the usual cause of a failed flush.

## The wrong guess

Dropping the cache with `POSIX_FADV_DONTNEED` looked best: it writes nothing, and shows what the disk really holds. It
passed every test in `memdisk` and the simulator, which modelled what we believed. On ext4 the node could not start at
all. The extents of the failed write stayed unreadable until the file system was mounted again (four runs of four),
and a validator that cannot start is on its way to a ban. Writing again gave those extents their data, and needs no call
that only Linux has. The model said that both designs were safe; only the real kernel said which one recovers.

## What the choice rests on

Writing bytes that the disk already holds must not harm them in a power cut. The logs already needed that, since an append
writes the file's last page again. `memdisk` used to zero any part of a torn write; it now spares bytes that the write
does not change.

Only the end of a file is in doubt, so most of the writing is wasted. But repairs and back-fill add blocks without a
flush, and nothing in the file says where the last good flush ended. A mark for that would cost a format change to save
a start 0.1 s here. On a file system that copies on write, the start needs free room for the open segment.

Snapshots needed no change. One is written under a temporary name, and deleted if its flush fails or at the next start.

## How it is tested

`memdisk.FailFlush` gives the disk what a crash would have left, keeps the file readable as it was written, and lets
later flushes succeed. The journal, the block log and a whole node each have a test that fails a flush, restarts, writes
on and cuts the power. The simulator does the same at random. With the rewriting taken out, seed 32 was the first to
break "every receipt stands". The trial on ext4 needs root, covered the journal only, and is not among the tests.
