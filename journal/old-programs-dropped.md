# Programs of 0.1 and 0.2 are no longer served

**The problem.** Release 0.3.0 could share a ledger with programs that knew no `Echo`, `Lost`, `Idle` or roll call. So the engine had a second
way to do each of those jobs. It disguised an echo as a request for a snapshot at height 0, guessed whether an old peer was hiding a lock, and
had a whole safety rule, R6, for old peers behind a cut. Those second ways had five bugs of their own:
[one](bugs/old-peers-vouch-over-slow-link.md), [two](bugs/older-replay-hides-handover.md), [three](bugs/older-peers-behind-cut-halt-never-ends.md),
[four](bugs/follower-of-older-peers-stops.md) and [five](bugs/wiped-node-behind-cut-among-old.md). All of it would have had to move when [the engine was split](engine-split.md).

| Option | Outcome |
| --- | --- |
| Keep it | Every later change to restarts or stale reads needs a second argument, for peers that cannot say that they have lost their data |
| Delete it, and let old peers link | Unsafe. They speak the same version of the links, and a wiped one's answer would pass for an intact one |
| **Delete it, and drop a peer whose status announces rules below version 4** | Chosen |

**What went.** 136 lines of Go for 28 new ones, 19 lines of the Spin model with one of its cases, rule R6, two fields of each peer, and ten tests.
Two more tests, of followers with slow clocks, now run against current peers. The Go client no longer accepts a proof that lacks the application's version,
and `harbor validator rotate-key` no longer works round a supervisor that remembers no keys. The other rules keep their numbers, so that older entries here stay readable.

**What stays.** Data that any release stored still opens, and old blocks replay under their own rules. A ledger that is still on rules 1 or 2 moves on
once its validators run this release, so validators still skip a leader who puts that off. Its test used to tell the leader that its peers were old.
It now keeps their statuses from it.

**The price.** A network on 0.2.0 that wants to upgrade one validator at a time must go through 0.3.0.

**A surprise.** One of the deleted checks had a second effect. A validator was asked in a roll call only if it had announced rules 4, and so never if it had
sent no status at all. The liar in `TestRoundsDoNotRaceWhileNobodyMaySign` withholds its status. It was now called, answered honestly, and so
ended the stall that the test was about. It now withholds that answer too. This showed only after the change, because only part of the simulator's tests had been run.
