# `harbor-lab audit` ignored a follower that `--entry` or `--node` named

**Found by.** An independent tester (a model).

**How it showed.** Every validator pruned, and a follower kept every block, as the manual suggests. The audit could not read block 1. Naming the follower in `--entry` changed nothing, and with `--node` it said that "none of the 0 nodes" answered.

**Cause.** The entries only filtered the profile's URLs, and a follower is never published. A URL that matched none was dropped without a word.

**Fix.** The laboratory asks each URL that the profile lacks which ledger it serves, and adds it to that ledger's nodes. It refuses one that does not answer, or serves another network. `load --entry` shares the code.

**Test.** `TestTheAuditReadsFromNodesThatAreNotPublished` failed before, with the same "0 nodes". The tester's script, with a real follower and validators that prune, now passes.

**Cost.** One request for each such URL, whenever the ledgers are listed.
