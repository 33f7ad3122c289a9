# `account show` left out the keys that a successor would inherit

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** An owner removed a stolen key on every ledger that the command listed. A retired ledger was not among them, and on its successor the key took the funds.

**Cause.** The command skipped retired ledgers without a word.

**Fix.** It lists each retired ledger that nobody has taken over, with its keys, sessions and proposals, and says that a successor would start with them. If no node answers, they are shown as unknown. In JSON they are under `retired`, so a script that changes the keys on each of `ledgers` works as before. A waiting launch needs no line, since [only a successor starts with keys](../keys-in-a-first-state.md).

**Test.** `TestKeysThatASuccessorWouldInheritAreShown`.

**Cost.** A query for each retired ledger, and a wait for those whose nodes are gone. The answer is now true, but the owner can still remove such a key only once a successor runs, and must then be quicker than the thief.
