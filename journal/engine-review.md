# What a second reading found in the pipelined engine

The engine was read against C1 to C6 and R1 to R3 apart from its writing, and its tests of single
messages were ported. No fault of safety turned up: a vote is signed only by the flush that writes it, a stale job
ends in its own round's objects, and unchecked parts count only if they lead to the certified header.

What did turn up was work that one party could cause and another paid for. Each has a test that fails without its fix.

| Who | Could | Now |
| --- | --- | --- |
| A leader | Leave its words unsigned, so that everyone charged its helper for the failed checks | A helper checks a word before it passes it on |
| A leader | Make an honest validator pull a large part, and be held back for having asked | Answers have an allowance apart from the budget |
| A leader | Have a helper send long words on tiny shards to everyone | The words count toward its duty |
| A member | Send conflicting votes with bad signatures, each checked on the loop at every replay | Four for each height |
| A member | Knock a transaction out of a batch by forwarding it first, beside a forgery | The honest copies are then checked |
| Anyone | Have signatures checked for free, by parking transactions of accounts that do not exist | Only what a block can use is refunded |
| Anyone | Say without end, and for free, that it lacks a block | Once for each question |

Two came from the tests and not from reading.

- **Streaming gave a block's work to whoever came first.** The old leader let senders take turns in one pass at the end.
  A sender of costly transactions near the leaders could now keep a distant payment out of every block. A cap on each
  sender's early transactions would have to assume the worst cost for each, and so would end streaming for ordinary
  loads; a share of work for each sender would change the rules. So a leader holds everything until the opening
  only after a block that ran out of work. The distant payment then waits one block more.
- **The forward quota did nothing while blocks grew.** With it switched off, ten nodes with a backlog forwarded each
  transaction 2.7 times, exactly as with it. A full block raised the limit before it was compared with it. Now 2.2.

One planted bug stopped being caught in 2,000 seeds: rule R3 removed from `Rules.Next`. A restarted leader used to give
it away by proposing twice, and now has a guard of its own. The bug is planted in `Recovery.MaySign`, which both ask,
and the narrower one is left to the lessons.
