# Lateness makes no more traffic

A node whose certificate is overdue cannot tell a cut from a queue. Against a cut it should ask widely. In a queue every question is stale when it is read, brings a large answer, and makes the queue longer.
Four rules keep the first and end the second.

1. **A peer that owes an answer is not asked again,** and is sent no repeated skip. A link loses nothing. But a peer passes over what its sender cannot afford, so the wait ends after 7 s, which is the old period of polls.
2. **A node times its answers.** A sample is the third quickest, among questions that were asked after the last sample. One slow sample makes it ask fewer peers. Only two in a row lengthen its waits, since the end of a freeze gives one too. A block that comes on time [clears both](bugs/old-cut-lengthens-waits.md).
3. **Among over 16 validators, one peer in four sends the certificate.** The others' status shows that they have it. In a queue, the collectors' copy arrives before that status, and nothing more is asked. Behind a cut the node asks one of them, which costs a round trip
   if none of its peers was drawn. A validator that returns, and one on release 0.4.0, are answered by all.
4. **No copy of a block is asked for while [one is arriving](bugs/thin-link-depends-on-leaders.md).**

There is no new message. The request for a certificate is the one that the next leader already used, and now brings the round's opening too.

| Tried or considered | Why not |
| --- | --- |
| Rule 2 alone | It needs seconds to learn, and the first waves have filled the link by then. A ledger of 52 took 68 s |
| Asking fewer as soon as a whole wave is unanswered | Frozen validators were then named too late |
| Taking a second question from one position for a request | Questions that had queued looked the same, and 31 engines never recovered |
| Rule 1 only in large sets | 13 engines never recovered |
| The kernel's round trip in place of answers; not built | A link carries a message every few seconds, so its estimate is stale for minutes |

**Cost.** A question that was passed over is repeated to that peer after 7 s, where it was 1 to 3. A dead leader costs more for a few seconds after answers were late.
