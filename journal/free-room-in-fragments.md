# Free room is counted in fragments

**Problem.** A tester (a model) rewrote the answers to `statfs` with strace, to match the virtiofs mounts of Docker Desktop and Lima.
`df` said that 500 MiB were free, and a node said 128,000 MiB. The warning under 1 GiB, its alert, and the checks before an export or a first state all use that figure.

**Cause.** `disk.FreeBytes` multiplied the free blocks by `f_bsize`. On Linux that is the best size for a transfer, 1 MiB on such a mount. Blocks are counted in `f_frsize`, 4 KiB.
The two are equal on ordinary disks, so nothing showed it.

**Decision.** Use `f_frsize` on Linux, and `f_bsize` if that is 0. macOS has no such field, and its `f_bsize` is the right unit, so each has a file of its own. No other code calls `statfs`.

**Test.** `TestFreeRoomIsCountedInFragments`, and the same trial under strace. No real virtiofs mount was tried.
