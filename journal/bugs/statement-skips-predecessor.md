# After a takeover under the same name, `history` and `events` left out the predecessor's deposits

Found by an independent tester (a model).

**How it showed.** `events --ledger quill --after 0:0` gave only what was paid after the takeover. A statement for an earlier period opened with a balance that the account never had then.

**Cause.** A name meant its newest ledger, also for times before that launched.

**Fix.** A reader that has a name and no ledger's cursor starts at the predecessor that had the name when its period began. TypeScript starts at the line's first ledger, if that had the name. A reader of one ledger, as `history` is, fails if its period reaches back, and names the ids to ask for.
A ledger that is asked for by its id, or by a one-ledger reader without a period, still stands for itself alone.

**Test.** `TestANameDoesNotHideItsPredecessorsEvents` in `client`. TypeScript's side has no test of its own.

**Cost.** If no node serves the predecessor any more, such a reader fails or waits, and names the successor's first cursor.
