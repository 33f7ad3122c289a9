# A large download slowed to a quarter once blocks came beside it

**Found by.** A developer (a model), while running the scripts of older bugs. No release had it.

**How it showed.** The script `interrupted-restore-spins` no longer got 620 MiB of a 700 MiB state within 100 s. The first 10 s went at the pace of its slow disk, about 100 chunks a second, and the rest at 20 to 30. Release 0.4.0, run beside it, kept about 80.

**Cause.** After 10 s a node also fetches blocks, in case the download never ends, and each turn of its engine may then run a long one. [Storing chunks beside the engine](bug-download-blocks-engine.md) had added a turn to every batch. And no chunk was asked for while a batch was stored, so blocks took those places at the source.

**Fix.** The next batch begins in the turn in which the last one ends, and the window is asked for meanwhile.

**Test.** `TestStoringBesideTheEngineCostsADownloadNoMoreTurns` and `TestADownloadAsksOnWhileItsDiskIsAtWork`, each of which fails without its half. The script passed with the first half, and with both, in one run each on a very busy machine.

**Cost.** None is known.

**What is left.** Beside those heavy blocks the download still fell to between 20 and 60 chunks a second. We did not trace why 0.4.0 keeps more. The blocks then do the work: left alone, a follower of either release was level after 33 s, side by side.
Letting each chunk that proves sound put the blocks off a little was not tried.

**A wrong guess.** Those equal 33 s first made us blame the machine's load, and not the code.
