# `transfer show` says `delivered`, and later `in_flight`

**Found by.** An independent tester (a model), whose report this is.

**Kind:** wrong answer. **Promise:** The manual, "the last two never change"; the command's help says "proven and final". Neither has an exception.

**Trigger (rare):** a transfer arrives in a block that the provider has not read, and a vote (`consumer end --force`) later gives that block up. The script restores three of four hosts from backups, and stalls the provider only to widen the window.

**Got:** `delivered`, then after the end `in_flight`, with the recipient's balance 0. The funds wait for a successor. By reading, the successor may refuse them (frozen, `state_full`), which ends as `returned`.
The manual permits the loss of the block, but receipts got a status for that (`undone`), and transfers did not.

**Cause:** `Sightings.Locate` (internal/crosschain/transfer/locate.go) returns `Delivered` on `Destination.Newest >= Number`, even while `Provider.Queued`. Only a provider that has read that block makes it irreversible (`checkTip`).
**Same mistake (read):** `Returned` rests on `Origin.Refusal` alone; `transfer send --wait`; check TypeScript's tracker.

**Fix:** report a final status only once the provider's tip of that ledger is at or past the height of the answer, or `Provider.Taken >= Number`. That costs the wait for an acknowledgement (up to 30 s, unless relays confirm sooner).

**Runs:** 2 of 2. `--control` (no disks lost, closings end it) stays `delivered`.

**Open.** `bugs/run delivered-reverts-after-vote` shows it, and is expected to fail. No fix has been tried.
