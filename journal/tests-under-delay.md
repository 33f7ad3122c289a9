# Tests that fail by chance, and commands that said "ready" too soon

## The problem

Two full runs of the checks each failed on one process test that had always passed before. The second was
`TestARetiredLedgerStaysReadableAcrossARestart`. Its log shows the provider's node starting 0.4 s before the retired ledger's.
`devnet up` returned in between, and the next command found the port closed. A user's script would have failed in the same way.

An earlier search had paused running processes at random, and had missed this. A pause every few seconds almost never falls into
the moment between a process's start and its first `listen`.

## What said "ready" too soon

The test now starts quill's node through a script that first sleeps for 2 s. It failed with the same message before the fix.

| Command | What was wrong | Now |
| --- | --- | --- |
| `devnet up` | It did not wait for a retired ledger's node | It waits until that node answers, or has crashed four times |
| `devnet up` | It waited for the node of a ledger that the host leaves to others, and gave up after a minute | It passes over such a ledger |
| `validator restart`, also with `--at now` | It did not wait for a retired ledger's node | It waits until that node answers or has ended |
| `validator status --wait` | The same | The same |
| `validator release` | It returned as soon as the process existed | It waits until each node that it started answers or has ended, for at most two minutes |

`consumer launch` still waits only for a quorum, since one validator that is down must not hold it up.

## Late is not the same as paused

A supervisor gave each node one second to report, and took a node that missed this for one that was not running. That changed
decisions. A rolling restart skipped its check of the node's new program, and went on to the next node without waiting for this one
to sign again. A key that the operator had destroyed was written back.

| Option | Why not, or why |
| --- | --- |
| Let the tests ask again | The restart would still skip its checks for operators |
| A long wait for decisions and a short one for the status | Two ways to ask, and commands such as `rotate-key` decide by the status |
| Look whether the process is stopped | It works only on Linux, and misses a node that hangs |
| **Wait 6 s for a node that answered last time, and 1 s for one that did not** | Chosen. It adds one duration. The first status after a node freezes takes up to 6 s |

`consumer export` had the same fault. It gave the provider 3 s, and then called a retired ledger's last state not final. It now has the client's usual patience.

## What delays found

A script then ran the tests and stopped their processes with SIGSTOP: a fifth to two fifths of the programs for up to 5 s as they started,
and random ones or all at once every few seconds. These failed:

| Test | Cause | Cure |
| --- | --- | --- |
| An altered checkpoint | `devnet up` gives up on a faulty devnet and stops it, which raced the test | Five such tests start the supervisors themselves |
| A wrong signing key | A wrong key has no record of votes. After 4 s the status named only the missing record | The wrong key comes first |
| A dead consumer | The injected double-sign was never recorded. Most likely it came after the few heights that nodes watch, which pass in under 2 s at 200 ms a block | The test offends again if the votes were late or missed a peer |
| A lost key | With one of four validators gone, one more that is late stops the ledger, and `rotate-key` rightly refuses | The test asks again after that refusal |
| An exchange across a takeover | The harness killed its follower of events after 3 minutes | 9 minutes |
| A retired ledger's last blocks | A payment raced a lease of 6 s | 12 s |
| The explorer's outages | Another validator was held up too, so the page did not say exactly "v3 is back" | Others may be named if a node has called them absent |
| Events at a retired ledger's tip | A reader's first look gets 1.2 s | The test looks first |
| Two exams | Hosts had 5 s to prepare, and missed the start by under a second | 10 s |
| A devnet's start | A supervisor's control port hung up, most likely because the request took over 5 s to arrive | It waits a minute. The number of connections is bounded anyway |

## What is left

- **A flood of half-sent requests delays honest callers on the same host.** With no injected delay, 15 of 50 waited 4 to 9 s and the rest under 1 s.
  The lobby serves both ends of a host's line, and the flood's new connections push a caller into the middle. With delays, one caller gave up
  after 25 s, and `TestNoFloodTakesMuchMoreThanTheBudgetOrShutsOutAnHonestCaller` failed. Nothing was changed.
  Without injected delays, at a load of about 350 on 32 cores, that test passed 3 runs of 3, and its honest caller waited about 1 s at most.
- **Starvation.** With several suites at once on four cores, at a load of 100 to 280, about 25 more tests failed. Most ran into the client's patience of 10 s.
  The rest were not traced. The full checks are far lighter than that on 32 cores, so the cure was to flatten their peak:
  the packages that only compute now run under `nice`, and the sandbox's fuzzer has four workers. What that gains was not measured.

## A test that should not have yielded

`nice` then caused a failure of its own. The cross-chain model was taken for pure computation, but it reads its ledgers through the real client, which has deadlines.
At a load of about 400 on 32 cores, `TestRandomHistoriesAgreeWithTheModel` failed because `transfers.Track` gave a destination only 3 s. Its seed passes alone. Two things changed:

- **The model no longer yields**, in `make test` or in the run that `make planted` begins with. The builds with a planted bug still do.
- **`Track` waits longer when it must.** The 3 s keep a destination that is down from holding up what the provider can tell. When the provider could not tell, `Track` and `Await` failed at once,
  also for a user whose destination was merely slow. They now look again with the client's whole patience. So a destination that is really down is reported after 13 s, not 3 s.

## The shortest deadlines go first

A client takes a near node for silent once it is 200 ms late, or 500 ms for a first answer. The tests of `client` run such nodes in their own process, and many assume that none is that late.
`TestHaltIsReportedUnlessTheSenderPersists` failed for this reason at a load of about 500. The client was right: a silent node may hold the transaction, so the outcome was undecided and not a refusal.

Those tests used to run just as dozens of devnets started. Linux can make that worse, since with `sched_autogroup_enabled` each detached devnet gets as large a share of the processor as all the tests together.

| Option | Why not, or why |
| --- | --- |
| Give every test's nodes the longest time to answer | It changes the timing of every test of a fault, and no test would use the real limits |
| Run the client's tests on a virtual clock | It is the full cure, but the test nodes and the client would both need a network in memory. Not tried |
| **Run 42 packages with nodes in their own process first, beside only work that yields** | Chosen. `make test` and `make race` have the same order. It makes a stall less likely, and not impossible |

Three tests that expect a refusal also [allow for a late node](changed-tests.md#a-refusal-that-comes-late) now. One more is known to need a stall of 2 s to fail:
in `TestEverythingMovesInOrderFromANodeThatFailsAfterTakingIt`, the client then sends one transaction ahead as a scout. That was seen once, under `nice` on four overloaded cores, and the cause was only read.

## Seeds

The property tests of 22 packages and four scenarios drew fresh seeds in every run, so the same commit could pass and then fail.
Under `make` they now use 1 and 7, which were fixed before any run with them. `make test RAPID_SEED=0` and `go test ./cmd/harbor-lab -scenario-seed=` draw fresh ones.
Go's fuzzer cannot be seeded, and the vector code's comparisons with the library still draw freely.

## Devnets get the machine to themselves

Five of six full runs on a busy machine had failed, each in another test. So the packages that start devnets were repeated on ten cores, beside other work, while a probe timed a flush of 100 bytes.
Its median was about 1 ms. Whenever dozens of devnets ran beside that work, it was 60 to 240 ms, and most waiting threads were in the kernel's throttle for writes. In one such spell a lone validator made about 12 blocks in 10 s, not 50.
Other programs were reading the same disk heavily, so the full checks alone are probably milder.

| Option | Why not, or why |
| --- | --- |
| Longer leases and waits | It changes the timing of some thirty tests |
| The tests' homes in memory | No kill would fall into a flush, and the signer's check for copies would never meet a real file system |
| **Run the devnets' packages two at a time, and all that fills the cores afterwards** | Chosen. No test changes. The full checks take some minutes longer |

The punctual packages are also compiled before any of them runs, and only a few run at once. Three tests of `client` failed just while a compiler filled their cores.

[The tests that failed meanwhile](bugs/flaky-slow-flushes.md) were mended too.
