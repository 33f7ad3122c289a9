# `validator release` started on the old path after the data folder was moved

Suspected by an independent tester (a model), in the area of the operator's tools, and then shown on the real programs by the test below.

**How it showed.** After `hold`, a move of `data/` and an edit of `data`, the nodes started on the empty old path as if they had lost their disk. The next restart went to the moved copy, by then an old backup.

**Cause.** Only a restart read `validator.toml`.

**Fix.** A release reads `data` again. It takes a new folder if every node is held, and otherwise refuses, since the folder is one for all. Other settings still wait for a restart.

**Test.** `TestAReleaseStartsOnTheDataFolderThatWasMovedDuringTheHold`.

**Cost.** A release refuses while `validator.toml` cannot be read.
