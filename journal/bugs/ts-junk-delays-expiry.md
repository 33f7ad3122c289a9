# In TypeScript, a node that kept sending junk delayed the proof of an expiry

**Found by.** Known: it was a cost of [the fix for thin links](ts-thin-link-reader-stuck.md).

**How it showed.** `send` of an expired transaction waited two minutes for each page from such a node.

**Cause.** The search for the transaction stayed with the node that had been offered it. Bytes earned that node time, and no other was asked beside it.

**Fix.** Each step of the search is an ordinary read, which asks another node after 4 s. The other calls of a send still go to one node, so they earn no time.

**Test.** "a node that keeps sending junk does not hold up the proof of an expiry", in `moves.test.ts`.

**Cost.** A node that falsely says that the expiry has passed now costs a question to each of the others.
