# A damaged copy of a last state stayed damaged

**Found by** an independent tester (a model), on real processes.

**How it showed.** After one byte had gone bad, its validator could not approve a takeover, though its node and all peers were sound.

**Cause.** Only the copy's header was ever read, and the commands did not turn to another copy.

**Fix.** The supervisor reads the whole copy at its start and once a day. It sets a damaged one aside, and gets another as a new host would. A command that meets damage first asks the other validators.

**Test.** `TestADamagedLastStateIsNoLongerTakenForACopy`.

**Cost.** A daily read of each last state. That period replaces none, since nothing read these files.
