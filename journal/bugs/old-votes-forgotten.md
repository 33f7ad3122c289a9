# A double-sign went unnoticed if other rounds came between its votes

Known from reading: [the fix for old rounds](halted-consumer-ignores-double-sign.md) left it open. A model showed it on real nodes. **Fixed** for heights of up to 64 rounds.

**How it showed.** A halted consumer stood at round 13. A copy of the lab's `double-sign` sent three nodes a prepare of round 0, one of round 1, and another of round 0. No node reported the signer, though the provider took the same votes from a file.

**Cause.** A tally counts five rounds. Of older ones it remembered only each signer's last late vote of each kind. So it also forgot a first vote that had come in time or in a certificate, and one that a forged repeat had followed.

**Fix** (`consensus/latevotes.go`). The votes of a round that falls out of the count pass to the watch, which has 64 places for each signer and kind. Checked votes of old rounds are compared too, and a repeat replaces nothing.
The number 64 replaces the single place. On the same real nodes, the signer is now punished.

**What no rule can do.** A height's rounds have no bound, and a node's memory has. To prove a double-sign it must hold the first signature, which it cannot work out again. So with room for N votes, a signer that sends N + 1 has had one forgotten, and may contradict that.
Here a vote is forgotten only for one of the same signer whose round differs by a multiple of 64. Anyone who has both votes can still submit them.

**Tests.** Seven of the eight cases of `TestADoubleSignIsNoticedWhateverRoundsPassBetweenItsVotes` fail without the fix. `TestTheVotesRememberedOfOldRoundsAreBounded` holds the memory, and the older test of the number of checks passes unchanged but for its name.

**Cost.** Nothing at a height of five rounds or fewer. Beyond that, up to 64 votes of about 120 bytes for each signer and kind. By arithmetic that is 4 MB for the prepares and commits of 256 validators, at each watched height that took 64 rounds.
