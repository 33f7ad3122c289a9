# One answer of a faulty API made a client take 7 GiB

Found by an independent tester (a model), in the area of a node's surroundings.

**How it showed.** A validator's API answered `GetStatus` with an error of millions of empty details. At 95 MiB, another validator's supervisor took 7,428 MiB, and decoded for 32 s.

**Cause.** The client bounded the bytes on the wire, and not what they decode to. Connect gives an error the same limit as the largest page of blocks. The server had a guard for its requests, and the client had none.

**Fix.** Every caller goes through `api.Dial`, which now bounds an error, a stream's end and the headers to 64 KiB each. Answers are counted before they are decoded, by the server's own guard, which moved to `api.Unmarshal`.
It allows 2^20 messages and items of lists.

A limit in proportion to the answer's bytes was considered. A builder's event with only a kind takes 5 bytes and decodes to over 100, so an honest answer can be as dense as a hostile one. A flat count is
safe for both: a full block has 131,073 results. A faulty node can still cost a caller a few hundred MiB for one answer, since a page may be 96 MiB.

**Later, a limit for small answers.** A status, a header and a set of validators may now take 512 KiB each (`TestAStatusIsNotGivenTheRoomOfAPage`). So may a genesis, a standing, attendance, an inbox and a delivery's answer (`TestOtherSmallAnswersAreNotGivenTheRoomOfAPage`).
The TypeScript client lacked this limit until [one table of faulty nodes](../one-table-of-faulty-nodes.md) showed that. Other methods keep the large limit.
For a page of blocks no smaller one exists: an honest page can be that large, and a client cannot tell it from junk before it has arrived.

**Test.** `TestNoAnswerDecodesToManyTimesItsSize` in `api`. Without the fix, 8 MiB allocate 0.7 to 1.1 GB in each of its three forms.

**Cost.** One more pass over the tags of each answer.
