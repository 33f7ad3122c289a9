# A home that ran `events --follow` never learned where validators moved

**Found by.** An independent tester (a model), in the area `clients`.

**How it showed.** After four validators had moved, one by one, the reader printed nothing. Nor did a new one from the same home.

**Cause.** The look for new URLs ran only after a command had ended, and a reader ends with its context cancelled. Meanwhile each save of the checkpoint used up
the signs that a look was due. And a client keeps the URLs that it was made with.

**Fix.** A save that shows such signs sets `look_due` in the profile, and only a look that succeeds clears it. That also covers commands that fail, have `--node`, or whose look times out.
A follower checks every 2 s, and looks when one is due, and each hour. When the home has other URLs or another `trust_for` than its client, it makes a new client and goes on from its cursor.
It says on standard error when it waits.

**Test.** `TestAFollowerOfEventsOutlivesEveryURLThatItStartedWith` with the real program, and `TestSavingACheckpointDoesNotUseUpTheSignsOfAMove`.

**Cost.** A follower reads its profile every 2 s. While a look is due and the provider is silent, each command spends up to 2 s on it. A home that has already lost every URL must join again.

A Go program's `Client` [follows moves too](go-client-keeps-its-urls.md).
