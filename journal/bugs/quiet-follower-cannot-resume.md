# A quiet account's reader could not restart at nodes that prune

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** `events --follow` had verified about 2,965 blocks, but its last printed cursor was in block 4. After a restart it failed with "the events at that cursor are gone".

**Cause.** The command printed a cursor only with an event. The Go client and the API already give one for every block.

**Fix.** With `--json` and `--after` or `--follow`, a line of kind `reader:progress` gives a cursor once a minute of blocks has had no event. Every node keeps four minutes.
A reader of a long past prints one only when it has caught up, or as it ends. The same rule moves a stored cursor on to a successor. A flag was rejected, since the default would stay wrong.

**Test.** `TestAQuietReaderResumesAtANodeThatHasPruned` and `TestAFollowerGetsACursorForEachQuietMinute`. Two older tests took every line for an event, and now pass over this kind.

**Cost.** A script that takes every line for an event sees a new kind, without accounts or an amount. To gain, a script must store every line's cursor. A stored cursor can be a minute old.
