# A recursion in a module of 2.7 KB killed every node that ran it

Found by an independent tester (a model), in the area of modules.

## How it showed

A hand-assembled function had 100 locals, a loop that permutes them, and 200 branches back to that loop. It called itself. The module passed approval.
Each call ended the node with `the sandbox has failed: stack overflow`, and anonymous queries to one validator got it banned.

## The cause

The rewriter weighs a frame so that Harbor's own bound on the stack comes before any engine's. It weighs the locals once for each place where paths meet, but wazero's compiler
can copy them on each branch. So wazero's 50 MB ran out first. The sandbox rightly refused to make that a result, and then ended the process, whoever had called.

## The fix

- **A call that the machine code cannot finish is made again in the interpreter**, for which the weights are right. The node has already acted on the first part of the call, so the host's
  answers are kept and given again (`vm/replay.go`). The call then ends as on any other processor, with the same fuel. This covers any error of wazero that WebAssembly does not define.
- **Validators refuse such a module** (`rewrite.CheckFrames`), since the interpreter is 25 times slower. The estimate counts every local on every branch, and may reach 3.2 times the weights.
  The auction comes to 2.36, and Go's `gofmt`, `cover` and `asm` to 2.28 to 2.30. A module that a ledger already runs still loads.
- **The sandbox no longer ends the process.** Its other faults, such as a lack of memory, make a query or a preview `unavailable` and an admission `pool_full`. In a block they stop the node, as before.

Two suggestions were not taken. New weights change what traps, and a module's `Check` is not told the ledger's rules, so they could not be gated. Running a whole block again
would have needed code at each place that builds one, and would have left queries without an answer.

## Tests

`TestACallThatOutgrowsTheNativeStackEndsAsInTheInterpreter`, `TestAModuleWithWideFramesIsNotApprovedButLoadsIfItWas` and `TestAFaultOfTheSandboxFailsAnAdmissionButIsNoResultInABlock`.
`TestAFaultOfTheSandboxInTheEngineStopsTheNode` replaces the test that any fault ends the process.
On real processes, release 0.4.0 launched the module and this code then ran it. Two minutes of queries and a transaction gave `application_panic`, with no crash.

## The cost

One more copy of each answer of the host, which was not timed. No result changes. Such a module that was approved earlier can now make its own ledger slow, where it used to stop it.
