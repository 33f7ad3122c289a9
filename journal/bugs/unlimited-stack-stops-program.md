# Under `ulimit -s unlimited`, a confined native program could not start

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A builder's program that was linked with C aborted with `pthread_create failed`, but only when confined.

**Cause.** Confinement lowered the limits of the stack and of the data to the same 4 GiB. The C library gives each thread a stack of a finite limit's size, and that counts as data. Any large limit did the same after a few threads.

**Fix.** The stack's soft limit is at most Linux's usual 8 MiB. Go's own stacks are on its heap, so they are not affected.

**Test.** `TestTheStacksOfManyThreadsFitInTheLimit` failed without the fix.
