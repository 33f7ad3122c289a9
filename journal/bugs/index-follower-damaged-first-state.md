# A follower with an index could not start once its first state was damaged

**Found by.** An independent tester (a model), in the area `storage`.

**How it showed.** One flipped bit stopped every start with `--index`. Without it the file was fetched again.

**Cause.** The index loaded the first state by itself, without the error that asks for the file again, and without comparing its root.

**Fix.** Both callers use `upkeep.CheckedFirstState`.

**Test.** `TestAnIndexAsksForItsFirstStateAgainIfThatIsDamaged`.

**Cost.** None.
