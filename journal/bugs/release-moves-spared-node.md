# A hold and a release moved a spared node to a mistaken data folder

Found by an independent tester (a model), who was testing the operator's tools after [the fix for spared nodes](upgrade-vote-passes-spared-node.md).

**How it showed.** A restart with a wrong `data` failed at the provider, and spared quill. After a hold and a release, quill started in the empty folder and said that it had lost its data. With `data` set back first, the release was refused.

**Cause.** `release` compared the file with the supervisor's newest configuration, which the failed restart had already changed, and not with the one that the node ran on.

**Fix.** A node's folder changes only while all are held, and then every node's does. Otherwise it keeps its own, and the release is refused only if the file names a folder that is new to both.
A first fix refused this release instead. That was safe, but the manual says that a spared node comes back.

**Test.** `TestAReleaseDoesNotMoveASparedNodeToAMistakenDataFolder` fails without the fix.

**Cost.** One node's data cannot be moved alone during a hold, as before.
