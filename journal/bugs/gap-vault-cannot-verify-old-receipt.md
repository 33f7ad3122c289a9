# A machine without a network could not verify a receipt of replaced validators

**Found by.** It was known: from earlier reading, or from comparing the promises with the code.

**How it showed.** After the validators were replaced, a home that had joined from a fresh network file could not verify an older receipt, though the home that exported the file had just verified it.

**Cause.** Validators who have been paid can sign anything, so their header counts only as an ancestor of a newer one. That proof comes from nodes: a milestone, and up to 300 KB of headers.
The online client checked it and threw the result away, so nothing could carry it across.

**Fix.** When a receipt's set has been replaced and nodes prove its block, the profile keeps the block's hash in `proven_blocks`. A network file holds the profile, and whoever joins from one already trusts its
checkpoint, so the hash asks for no new trust. With it only the link is skipped: the certificate, the result's path and every field are checked as before. Go and TypeScript share the field.
The list holds the 1,024 blocks that were proven last. When a home joins, the file's entries outlast its own.

| Cure | Why not |
| --- | --- |
| Believe the old set offline | Its members could forge any receipt, at no risk |
| Put every proof in the network file | It would need every header of every ledger |
| A command that attaches the ancestors to a receipt | It needs a new format of receipt, and the online step again whenever the set has moved far. A hash stays true |

**What no fix can reach.** One online step for each receipt remains. A machine that has only the present set and the receipt holds the same bytes whether the receipt is true or the paid validators forged it.
The refusal now names that step.

**Test.** `TestAReceiptOfReplacedValidatorsVerifiesOffline` failed without the fix, and also offers the vault a forged receipt. `web/client/test/succession.test.ts` does so on a devnet.
`TestJoiningKeepsTheFilesProvenBlocks` covers a full list.

**Cost.** At most 80 KB in a profile and a network file, which now shows the blocks of the old receipts that its home has checked. Release 0.2.0 ignores the field, and drops it when it saves the profile.
A block that a client was misled to believe, [just after its signers were paid](paid-set-shown-liable.md), stays believed [only while no node proves another](misled-profile-keeps-false-block.md).
