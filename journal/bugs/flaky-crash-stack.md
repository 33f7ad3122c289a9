# A node that was held up lost the stack of a query's crash

**Found by.** A model that read the tests of `internal/node/queryprocess` for races against real timers. No run had failed by it.

**Cause.** A goroutine copies what a child writes to standard error. Once the child had exited, the node gave that goroutine one second and then closed the pipe, since a process that the child has started may hold it open.
If the goroutine was later than that, the log had only the first words of the fault, and `TestARecursionWithoutEndFailsOnlyItsCall` would fail.

**Fix.** All that a child has written is in the pipe when it exits. So the node stops the copy and reads what is left, without waiting. The timer is gone.
A longer timer would only have made the loss rarer, and held up the node for longer behind a grandchild.

**Tests.** `TestACrashKeepsItsStackHoweverLateTheNodeReadsIt` holds up the copy from a real child. It failed 3 runs of 3 before. `TestATraceEndsThoughAnotherProcessHoldsItsPipe` guards the other side.

**Cost.** One more read as a child ends.

## A test beside it

`TestAMarshalerThatRecursesOrLoopsCostsOnlyItsArguments` gives a marshaler that loops 100 ms, and demands that its child is gone. If those passed before the call began, the node rightly left the child alone, and the test failed.
It now repeats the call until the node has noted that fault, at most 30 times. So it also demands that the fault is logged, which it did not before.
