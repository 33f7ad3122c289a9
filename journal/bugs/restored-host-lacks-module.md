# A restored host gets a builder's module only from a published API

**Open.** Found by reading, during [the fix for first states](restored-host-lacks-first-state.md).

**How it shows.** Three of four validators use `--private-api`, and the fourth loses `modules/`. Its node of the module's ledger does not start: `no node has served the module`.
On real processes it had failed 12 times after 90 s, while its three peers held the file. If they publish their APIs, it signs again.

**Cause.** `modules.Keeper` and the node's loader both fetch with the API's `GetModule`. No message between peers carries a module.

**Not tried.** Serve modules over peer links. First states could reuse the messages for snapshots, but a module needs new ones, with their own bounds and a way round peers of release 0.4.0. That was too large for the time left.
Until then, back up `modules/`.

**Test.** `bugs/run restored-host-lacks-module` is expected to fail.
