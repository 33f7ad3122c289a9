# A large download slowed to a quarter once blocks came beside it

**Found by.** A developer (a model), while running the scripts of older bugs. No release had it.

**How it showed.** The script `interrupted-restore-spins` no longer got 620 MiB of a 700 MiB state within 100 s. The first 10 s went at the pace of its slow disk, about 100 chunks a second, and the rest at 20 to 30. Release 0.4.0, run beside it, kept about 80.

**Cause.** After 10 s a node also fetches blocks, in case the download never ends, and each turn of its engine may then run a long one. [Storing chunks beside the engine](download-blocks-engine.md) had added a turn to every batch. And no chunk was asked for while a batch was stored, so blocks took those places at the source.

**Fix.** The next batch begins in the turn in which the last one ends, and the window is asked for meanwhile.

**Test.** `TestStoringBesideTheEngineCostsADownloadNoMoreTurns` and `TestADownloadAsksOnWhileItsDiskIsAtWork`, each of which fails without its half. The script passed with the first half, and with both, in one run each on a very busy machine.

**Cost.** The fix has none that is known.

**What is left is by design.** Beside those heavy blocks the download still fell to between 20 and 60 chunks a second, where 0.4.0 kept its pace. That is because 0.4.0 ran no blocks at all.
Followers of both releases took turns with the script's state and slow disk, and one validator of 0.4.0, on a busy machine:

| Two runs each | MiB a second, first 10 s | Afterwards | Blocks run beside the download | Level after |
| --- | --- | --- | --- | --- |
| Release 0.4.0 | 17 and 20 | 19 and 23 | None | 40 and 34 s |
| Today | 20 and 22 | 10 and 10 | Over 100, and then they overtook it | 28 and 34 s |

By its code, 0.4.0 refilled all of a lone source's places with chunks before it asked for a block. Now blocks get their turn after 10 s, as was always meant, and the quicker way wins.
Where blocks cannot win, sharing should make the rest of a download take about twice as long. That was not measured. Letting each sound chunk put the blocks off was not tried, since it would have gained nothing here.

**A wrong guess.** Those equal 33 s first made us blame the machine's load, and not the code.
