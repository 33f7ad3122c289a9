# Real power loss under the paged state and the signer

## The question

The simulator's disk drops and tears unsynced writes as we believe that a real one does. A killed process on one machine keeps its page cache, so it cannot test that belief.
Do the paged state and the signer's record survive a real file system that loses its unsynced writes, under load? Four validators and one sender answer that.

## The answer

Yes, in one run. Each validator had a virtual machine with two cores of an AMD EPYC and ext4, whose power could be cut. The test program `harbor-paged` keeps every ledger in pages with a tiny cache,
so that nearly every block writes a checkpoint. A consumer of 300,000 accounts took 1,000 payments a second for 130 s, and the provider 100 transactions a second.

There were ten cuts of 2 s. Five struck one validator, and five struck all four at once, one of those under 3 s after a start. For the last seven the disks were held to 400 operations a second, so that more writes were under way.

All 143,000 transactions were saved, every receipt stood, and the four whole states were equal. No node reported damage, and no signer took its home for a copy. The longest gap between blocks was 5.6 s.

A remote signer, and a cut during the import of a first state, were not in this run.
