# A native handler with a one-time set-up of over a second is refused for ever

**Open.** An independent tester (a model) found it. It came with [the trial of each new transaction in a child](bug-recursive-handler-kills-nodes.md), and release 0.4.0 does not have it.

**How it showed.** A handler builds a table on first use, in 1.5 s. Every call is refused as a runaway.

**Cause.** The trial ends the child after a second of processor time, before the table is built. The next child begins again.

**Options.** None has been built, for lack of time.

| Option | The difficulty |
| --- | --- |
| A longer allowance for an operation's first trial in a child | A runaway ends its child, so every runaway would get that allowance, and hold up admission for as long. The whole trial must also fit in 4 s |
| Refuse after a second, but let the child finish, and keep it if it does | It looks right, but needs a bound on such children, and an answer that tells the client to try again |
| No trial | One transaction could kill every node again, which is worse |

**Until then.** Do such work in `init`. With that one change, the script's five calls succeed.

**Test.** `bugs/run lazy-table-refused-for-ever` is expected to fail.
