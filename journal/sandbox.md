# Running a stranger's application in a sandbox

**Since this entry,** ledgers [launch from modules](launch-by-module.md), fuel [has other prices](bounding-a-module.md), and nodes [are confined](confining-a-node.md).

## The problem

A builder must get every operator to install a native program, and that program can read their keys. In a trial, one transaction on such a ledger got a validator
slashed on the provider. A loop stops the ledger, [a recursion kills its nodes](bugs/recursive-handler-kills-nodes.md), a walk over a Go map splits it, and no user can
safely run the program to verify a query.

This entry covers the sandbox, the build and the test kit. **No ledger launches from a module yet,** so those bugs stay open. [The manual](../docs/modules.md) has the result.

## Options

Confining the native process protects the keys, and cures nothing else. WebAssembly cures the rest. Its price is slower blocks, and trust in wazero's compiler.
So builders' code becomes WebAssembly, Harbor's own applications stay native, and confinement is to be a second wall.

A prototype of 1,450 lines ran the unchanged applications, on Go 1.26 and wazero 1.12.0. The last three matched native roots after 650,000 transactions each.
These are microseconds per transaction on one busy Xeon core, medians of three:

| Application | Native | Module |
| --- | --- | --- |
| Auction bids | 5 | 26 |
| Payments, a million accounts | 10 | 23 |
| Lending | 11 | 33 |
| Items | 15 | 53 |

Admitting a bid took 8 µs in place of 1, a host call 65 ns, and an empty call with its reset 1 µs. The auction's query took 75 µs. Chromium gave the same answer and fuel
in 16 ms, after 0.5 s of loading.

The main choice is how to keep one call from affecting the next:

| Tried on bids | µs |
| --- | --- |
| No metering, reset per block | 16 |
| Fuel and a stack bound, reset per block | 17 |
| **Per call, restoring only the 1 KiB pieces written** | **21** |
| Per call, copy-on-write mapping | 219 |
| Per call, whole copy | 885 |
| The chosen way, interpreted | 436 |

A reset per block saves little, and lets a transaction that the leader left out affect later ones. Without resets, a busy leader and a follower differed at the first block.
Libraries that inject metering exist in Rust and JavaScript, but none was found in Go.

## What changed from the prototype

| Gap | Now | Why that way |
| --- | --- | --- |
| A guest could reach wazero's wrong `select` of floats on amd64. No release after 1.12.0 was to be had | The rewriter checks types itself, and selects the floats' bits | A `select` does not name its type, so refusing only those would need the same checker. It also refuses a mistyped `select` that wazero took and Chromium did not |
| Checks and hints were free | One call does both, within 250 units. The transaction pays for all its checks before its first operation runs | Native hints read the state of some transactions earlier, which depends on how a block arrived, so their price would differ between nodes. A module's see an empty state, and a placeholder for the sender |
| Fuel and state had a budget each, so a call could take twice its limit | They are settled against each other at every host call | |
| The guest read the bank's keys | Each method of the bank is a host call, and keys travel without a namespace | A module must outlive a change of the bank's layout. There is also no prefix check to get wrong |
| Eight imports, with unchecked types | Three, with checked types. One carries a numbered call | A new call needs no new import, and `vm` knows nothing of ledgers |
| A panic of the host became a failed transaction | Only the seven traps that WebAssembly specifies, and an `app.Failure`, are results. All else is an `app.Fault` | A list of what is safe fails safely. The state's failed read is such a Fault too |
| Go cannot preempt a guest | Fuel comes in slices of 2.5 million. Between two, `memory.grow 0` returns to Go | An import would renumber every function. Without the yield, the test's garbage collection hung until it was killed |
| A frame weighed its instructions | It also weighs its locals at each join | A compiler may spill each anew, and wazero's own stack must never be the first to overflow. This is reasoned, not seen |
| Traces had only numbers | The names are kept, rebuilt and cut to 128 bytes | wazero never parses a stranger's custom section |

`Apply` decodes and checks the arguments again. Nothing outlives a call, and a `Check` on a pointer may change them.

When a certified block fails or gives another header, `ledger.Machine.Execute` runs it once more on the interpreter. That helps only a minority: if a quorum
shares a miscompilation, its result is the ledger's.

## Numbers

One core of a busy AMD EPYC, single runs, so they do not compare with the Xeon's.

| What | Measured |
| --- | --- |
| Items in a small state, native | 2.6 µs a transaction |
| The same, compiled | 20 µs, with 0.2 allocations more |
| The same, interpreted | 499 µs |
| The auction's module | 6.2 MB, and 10.0 rewritten. The prototype's was 5.5, without names |
| Rewriting | 0.1 s |
| Loading it, compiled | 3.0 s; 200 MB more at the peak, and 69 after |
| Loading it from the cache | 0.23 s |
| Loading it, interpreted | 0.9 s; about 190 MB more |
| Its `main` | 47 million fuel, and an image of 5.8 MB |
| A loop, a sleep, or scribbling over memory | 2.5 to 2.8 ms |
| A recursion | 0.04 ms |
| Allocating 1 GiB | 0.5 ms |
| One garbage collection in the guest | 3,600 of a transaction's 4,000 units, which is why it is off |
| A loop of empty host calls | 7.4 ms |
| **Chasing pointers through 32 MiB** | **1,540 ms** |

The last row misses the target of 10 ms for any transaction. The module was assembled for the purpose: its start fills memory with a random chain, and then nearly every
instruction is a load that waits 150 ns. Pricing loads at that would make honest code a hundred times dearer. Marking the cards that are read would
cap the working set at about 10 MB, which still misses a core's own cache. So fuel bounds a hostile module's time only loosely. It can stall its own ledger and keep cores busy, and
the confinement's limit on processor time has to protect the others.

The sandbox's tests take about 30 s of processor time with a warm build cache, and about 25 s more to compile Go's library for WebAssembly once. The comparison with
emulated arm64 passed, but took 260 s, so it needs `-emulate`. Real arm64 and macOS are untried. The fuzzer ran 200,000 inputs without a finding.

A throwaway program passed a loaded module to `cli.Main`, and ran it on a devnet of four validators. A loop, a recursion and a huge allocation were each saved as failed and paid
their fee. A looping check and a looping query were refused, and the ledger went on.

Nothing was deleted, since native programs still run. No timer or message was added.

## What failed, and wrong guesses

- Go records the path that replaces `harbor` in every binary. A temporary `go.work` would hide it, but chose other versions of dependencies. `-X runtime.modinfo=` works.
- 2,560 random functions were expected to meet both miscompilations once their rewriting was taken out. They met neither. Forty live values do show the wrong remainder
  under qemu, and that is now a test. Three families of functions did not bring out the wrong `select`, though a trial with the prototype had, so its test only looks at the rewritten code.
- The module form of `cli.Main` seemed to need a build tag on some sixty files. The build hides them with an overlay instead.
- `apptest` first ran a query natively even after the module had stopped it, so an endless one hung the test. And a read of a 100 KB key failed in a module, where natively it finds nothing.
  Trying a new application from the manual found both.
- A module that ran out of memory began to fail with `too_much_work`, after unrelated changes to the code that it links. It had 8.5 of its 10 million units of fuel left when Go's runtime gave up,
  and the runtime's list of goroutines took the rest. A call that has printed `fatal error: ` now fails with `application_panic` however it ends. What a guest prints is the same on every node.
  Ending the call at those words would save the fuel, but would also end one whose application only logs them.

## What a launch by hash must handle

- Size does not bound compilation. With the prototype, 22 KB of nested loops took 22 s. A limit of 64 loops in a function refuses that one, but others surely exist. Compile first in a child
  with limits of time and memory. Its timeout may withhold approval, and never decide a block. `sandbox.IsRefusal` tells which errors are the same on every node.
- Give `Options.OnFault` the node's orderly stop. Without it a fault ends the process.
- `Options.Cache` holds machine code, so a confined node must not be able to write another's.
- A module assumes rules 5 or later. `TestRandomFunctions…` pins the prices of instructions, but nothing yet pins those of host calls: keep a built module and its blocks as a fixture.
- A description that has been through JSON has lost `schema.Type`'s unexported parts. Check `EncodeWith` on embedded structs before plain `harbor` uses a module's `FromJSON`.
- A node runs a transaction's checks before anybody pays, at up to 4,000 units for 16 operations.
- Once native builders' programs are unsupported, `queryprocess`, both quarantines and the handler watch can go: about 900 lines.

## The packages, and what keeps nodes in agreement

| Package | Job |
| --- | --- |
| `rewrite` | Validates the module, and adds the fuel, a bound on the stack, marks for what is written, read and run, and one form for every NaN |
| `vm` | Runs that code on wazero, and restores the marked memory after each call |
| `sandbox` | Answers the module's calls for state, funds and events, through the same `app.Context` that native code has |
| `shelf` | Keeps a home's modules and their machine code, and compiles in a child process |
| `abi`, `guest` | The interface between the two sides, and the module's side of it |
| `toolchain`, `wasm` | The reproducible build, and the binary format |

- **A fault of the node is never a result.** If a read of the state fails, or there is no memory for the module, the call panics with an `app.Fault`. Nothing in package `app` recovers from that, and the node stops.
- **wazero's known miscompilations cannot be reached.** Version 1.12.0 gets some remainders wrong on arm64, and some choices between floats on amd64. The rewriter replaces both instructions.
- **A node that disagrees with a certified block runs it again in the interpreter,** and logs a warning. That takes about 190 MB more from then on.

A long call yields to Go's scheduler after each 200,000 units of fuel at the latest, so it does not hold up the node's garbage collector.

`go test ./internal/sandbox/...` compares a module's blocks with those of native code, and its fuel between the compiler and the interpreter. `make modules` runs two longer checks:

    go test ./internal/sandbox -run Arm64 -emulate     # needs qemu-aarch64
    go test ./internal/sandbox/rewrite -run '^$' -fuzz Rewrite -fuzztime 200000x
