# `harbor-lab audit` ignores a follower that `--entry` or `--node` names, so it cannot audit a network whose validators prune

**Found by.** An independent tester (a model), whose report this is.

**Kind:** broken promise.

**Promise:** The manual: the audit "works on any network, if for each ledger some node keeps every block".

**Trigger:** plain use. Every validator sets `keep_blocks`, and a follower keeps everything, as docs/operating.md#the-disk suggests. By reading, an archive with `--private-api` is the same.

**Expected:** the audit reads the old blocks from the node that it is given.

**Got:** without flags, `could not read block 1 of provider ...; ask one that keeps every block`. The follower's URL in `--entry`, beside the validators', changes nothing. With `--node` it waits 15 s, and says `none of the 0 nodes of provider answers; start them`. Meanwhile `tx show --node` gets an old block from that follower. Adding its URL by hand to `providers` in `profile.json` makes the audit pass, but the manual does not say so.

**Cause:** `Network.Ledgers` (internal/lab/netview/netview.go) uses the entries only to filter the profile's URLs, and a follower is never published. A URL that matches none is dropped without a word. The flags' help says "use only the nodes ... at these URLs" and "ask only the node at this URL". `harbor-lab load --entry` shares the code.

**Suggested fix:** ask each entry that is a URL which ledger it serves, and add it to that ledger's nodes. Refuse an entry that matches nothing.

**Repeats:** 3 of 3. In the control one validator keeps every block, and the audit passes. The script takes about five minutes, since no node prunes the last four.

**Open.** `bugs/run audit-cannot-use-archive-follower` shows it, and is expected to fail. No fix has been tried.
