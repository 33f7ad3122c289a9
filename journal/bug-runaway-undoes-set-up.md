# One slow transaction undoes a native handler's set-up, and honest calls are refused for a minute

**Open.** Found by an independent tester (a model), in [the fix for set-ups](bug-lazy-table-refused-for-ever.md). Release 0.4.0 tried no transaction, and so refused none.

**How it shows.** A handler has a one-time set-up of 1.5 s, which has ended. Any account sends a transaction that takes too long, and pays no fee, since it is refused. For a minute the node then refuses every call that needs the set-up, as one that does not end.

**Cause, by reading.** The slow transaction takes the only child that is set up into its overtime. The next child is cold, and gets no overtime while another has one.

**Not tried yet.** A second overtime for another kind of operation, or a short one for a child that was already warm.

**Test.** `bugs/run runaway-undoes-set-up` is expected to fail.
