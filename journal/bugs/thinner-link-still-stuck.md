# On a link of 0.4 Mbit/s, four nodes starved each other

**Found by.** An independent tester (a model), in the area of the TypeScript client. Its report and script were lost, so the bug was found again from its name, and shown on a devnet behind a paced proxy.

**How it showed.** Behind 30,000 payments, whose results are 2.6 MB in four blocks, TypeScript had not reported the next deposit after 480 s and 24 MB. Go took 344 s and 17 MB.

**Cause.** A node breaks off an answer after 50 s. A full page needs 43 s of that link, but [the rivals](ts-thin-link-reader-stuck.md) that guard against a slow node took up to three quarters of it.
TypeScript then asked for the same page again. Go asked for one block, but only after a break, and at all four nodes.

**Fix.** In both clients:

- A rival of a node that is sending is asked for one block, and pages then double while they come quickly.
- If several nodes sent and none finished, the read is tried once more without rivals. So a block gets through whenever one node alone could deliver it.

Dropping a rival when the first node's rate halves would waste less. It was not used, since a node that sends junk can halve its own rate.

**Tests.** `TestAnAnswerThatNeedsTheWholeLinkGetsIt`, and in `links.test.ts` "an answer that needs the whole link gets it" and "a page that no node would finish is asked for in parts". All use a simulated clock.
The Go test first passed without the fix: the last rival finished after the others had been broken off. Its answer is now larger.

On the devnet TypeScript takes 139 s and Go 215 s, where the link alone needs 53 s. At 0.2 Mbit/s, one block of 8,192 payments takes 85 s and 110 s.

**Cost.** Rivals still take most of a thin link. A read that fails after long answers fails later, by one more round, which a node that sends junk can stretch as far as any one call. A link that cannot carry one block in 50 s still gets nothing.

**Still open.** `TestABlockThatTakesTheLinkAMinuteIsRead` is expected to fail. It has the Go client alone, and models the node's limit of 50 s.

**What was tried.** The node gave a page that is one block of over 256 KiB two minutes, which is as long as both clients wait. The test's model then passed, but a devnet did not.
Four nodes served one block of 24,576 payments, or 2.2 MB, through one paced link for each client. Each figure is one run, until the next deposit was reported.

| Link, and what the block needs of it | Client | With 50 s | With two minutes |
| --- | --- | --- | --- |
| 53 KB/s, 41 s | Go | 394 s | 381 s |
| 53 KB/s, 41 s | TypeScript | 252 s | 312 s |
| 29 KB/s, 76 s | Go | Not in 500 s | Not in 500 s |
| 29 KB/s, 76 s | TypeScript | 375 s | Not in 500 s |

It helped nobody and hurt TypeScript, so it was undone. The link was full throughout. The likely cause, which was not traced, is that the node's limit also ends the rivals, which now kept their share for longer.
TypeScript's 375 s also shows that 50 s is no sharp limit, probably since what a node has written to its socket still arrives. A fix needs a block's results in parts, so that what has arrived is kept. That is a change of the API, and was not built.
