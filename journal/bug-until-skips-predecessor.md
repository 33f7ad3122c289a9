# `events` with no start leaves out a predecessor

Found by an independent tester (a model). It is open.

**How it showed.** After a takeover that kept the name, `events --ledger quill --account dave --until NOW` exited with 0, without a deposit that the predecessor had saved. So did the command with no period. `--after 0:0` gives the deposit.

**Cause.** Without `--after`, the command reads one ledger. `checkCovers` judges a period with no start by its end, and does not judge an empty one.

**Why it is open.** No fix was tried. Refusing both would stop the plainest use of `events` on every successor, which works in release 0.4.0. They should read the predecessors first, as `--after 0:0` does.

**Open.** `bugs/run until-skips-predecessor` shows it, and is expected to fail.
