# Real power loss under the paged state and the signer

## The question

The simulator's disk drops and tears unsynced writes as we believe that a real one does. A killed process on one machine keeps its page cache, so it cannot test that belief.
Do the paged state and the signer's record survive a real file system that loses its unsynced writes, under load? Four validators and one sender answer that.
