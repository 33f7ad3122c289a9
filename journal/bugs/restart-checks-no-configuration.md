# A restart stopped healthy nodes for a bad data folder or a taken port

**Found by.** An independent tester (a model).

**How it showed.** After such a slip in `validator.toml`, `validator restart` left the provider's node down, and `--at now` left all down.

**Cause.** The check before a restart read the file, the keys and the programs, but tried no folder or port.

**Fix.** It now writes a nameless file in a changed data folder, or in the nearest one above that exists, and listens once on each new address. A port that one of the nodes holds counts as free. A planned restart makes the same check, and so does `validator update` before it publishes an address.

**Test.** `TestARestartTriesANewFolderAndNewPorts`. Two tests of a restart that fails halfway had used these very slips, and now use faults that the check cannot see.

**Cost.** None. Another service can still take a port between the check and the start.
