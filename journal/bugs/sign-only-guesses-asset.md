# `--sign-only` paid the currency of a ledger that had lost the name

**Found by.** An independent tester (a model), in the area of the clients. Its report and script were lost, so the bug was found again from its name, by reading, and shown on a devnet.

**How it showed.** A vault joined, quill was retired, and another ledger took its name. For `pay --ledger tessel --asset quill` the vault signed asset 1, and an online home asset 3.

**Cause.** [An earlier fix](pinned-node-pays-old-currency.md) let `--sign-only` go by a remembered name if no node answered. Two silences of 1.2 s were enough, from the provider and from the retired ledger, and `--json` hid the notice.
`--to-ledger` did the same, on the ground that a transfer to a dead line comes back. If the line has a successor, it is delivered there.

**Fix.** `--sign-only` resolves `--asset` as every command does, and needs the same proof for a name in `--to-ledger`. The refusal gives the id that the home remembers. `Client.AssetOffline` is gone.
`--ledger` may still be a remembered name, since a retired ledger saves nothing.

| Other way | Why not |
| --- | --- |
| Guess only if every node is silent | A vault is always so, and its file can be as old as `trust_for` |
| Write the guess into the file, for `tx send` to check | Release 0.2.0 refuses a file with a new field, and other programs send the bare bytes |

**Test.** `TestSigningAloneNeverGoesByARememberedName`. The vault in `TestAnExchangesDailyWork` now meets both refusals, and then gives ids.

**Cost.** A vault's script must give ids in those two flags, unless it means the provider or the currency of `--ledger`.
