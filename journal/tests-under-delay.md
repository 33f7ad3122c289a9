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

## Seeds

The property tests of 22 packages and four scenarios drew fresh seeds in every run, so the same commit could pass and then fail.
Under `make` they now use 1 and 7, which were fixed before any run with them. `docs/testing.md` says how to draw fresh ones.
Go's fuzzer cannot be seeded, and the vector code's comparisons with the library still draw freely.
