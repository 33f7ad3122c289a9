# The outside checker, mended and kept

[The recorder](../scripts/recorder/README.md) was written outside the project, by a model that had only the manual. It is now kept here, because it finds what the project's own tests do not.
Its first run against this release's pool crashed a node: a transaction became ready while its predecessor was still parked.

It was said to misjudge three documented answers after a vote has given blocks up, and its rule `updates` was said to be too loose. Neither report named the cases, so we ran `--give-up` until they showed.

| Check | What it did | What it does now |
| --- | --- | --- |
| `refusals` | It accused a successor that said `halted` within its lease. [The manual](../docs/transfers.md) says that a successor first takes its queue | It allows that answer only from a successor that has saved nothing yet, within 15 s of its first block unless a fault came between |
| `refusals` | It judged `fee_too_low`, from a block that was later given up, by the successor's balances | It follows the balance through the blocks that were given up |
| `history` | It accused `harbor history` for ending with "was undone" | It allows that only after every kept line, and only if the error names the first block that was given up |
| `last_words` | It accused `transfer show` for calling a transfer void | It allows that only for a transaction in a block that was given up |
| `updates` | A provider header could come again if the block had any event about an asset, even a sweep of fees or another packet's arrival | The repeated packet's own proof must hold a transfer that arrived in that block, and that no earlier packet of the block holds. A decree counts only if the packet is the block's only one |

Each but the second has a new lie in `doctor.py`. The old `updates` missed its lie, and the new one catches it.

These four showed in six runs, so there may be more. No run is known to have had a true repeated header, so the new `updates` is known to refuse a false one, but has not been seen to accept a true one.
Two older lies were missed in a record with `--give-up`: `a_node_forgets_an_outcome`, since `no_going_back` skips such a ledger, and `a_frozen_account_pays`, probably since it was planted in a block that was given up.
The model that mended these rules also wrote their lies. Another should check that they are as strict as before.
