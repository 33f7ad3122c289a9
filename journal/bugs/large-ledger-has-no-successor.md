# A ledger past 256 MiB could never have a successor

**Found by.** An independent tester (a model), in the area `funds`.

**How it showed.** 104,000 mints made 280 MiB of state, 27% of the default limit. After the retirement the export worked, and `launch` refused it as too large. All funds on the ledger were frozen for good.

**Cause.** The limit on first states protects validators from strangers' uploads, and was applied to successors too.

**Fix.** Anyone can claim a takeover, so no node takes more than before from a launcher. For a successor over the limit nothing is uploaded at first. `approve` builds the first state from the validator's own export,
checks its root, size and claim against the launch, approves, and then hands that file to the nodes. A node has room for it once its own validator, or over a third of the power, has approved.
If every approval was signed offline, the launcher runs `launch` again to hand it over. A ledger of that size is taken over even if it never dealt with another, since a copy would still be refused.

The other way was to have each supervisor build the file from its own copy. That needs the whole state in the supervisor's memory, and gives nothing when validators force an earlier state.

**Test.** `TestASuccessorOfAnySizeKeepsItsApplicationsVersion`, with the limit lowered to 64 KiB. For that, `firststate.MaxBytes` is a variable.

**Cost.** `approve` holds the state in memory, as it did for its export. Files are [fetched up to 16 GiB](state-over-1gib-cannot-be-fetched.md).
