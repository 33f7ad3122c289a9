# A move without `data/` never closes an ended ledger, once another validator has failed over

**Narrowed** by [the signer](../signer.md#the-known-bugs). Losing `data/` no longer causes it. It remains for a validator that loses its signer's record too.
That is a limit: [such a validator must not close](../the-provider-records-the-end.md#what-cannot-be-mended), and a vote now ends the ledger without it.

**Found by.** An independent tester (a model), while testing the operator's tools.

**How it showed.** Between a ledger's end and its retirement, one of four validators failed over. Another then moved without `data/`, as the manual allowed. Only two could close the ledger, so it needed a forced takeover. The mover's status said only `retired`.

**Cause.** A node gets over a loss once over two thirds of the other seats' power has answered it. An ended ledger never takes a failover's new key, so that seat never answers. The manual asked only that a third be up, which was not the rule.

**Why the rule stays.** The only other answer to be had is that of the failover's new host, which knows nothing of its seat's votes. To count it is unsafe. This was reasoned, and not run:

1. Of 100 equal validators, 30 are faulty. They, 33 honest ones and 30 that later fail over commit a block. The other 7 never see it, and the faulty ones keep the certificate.
2. One of the 33 gets a new disk. The faulty ones, the 7 and the 30 new hosts say that they are idle. That is over two thirds, with over a third intact, so it closes the ledger below that block.
3. The others of the 33 do the same, one at a time. That makes 70 closings, though the faulty and the recovering never reached a third.

**What changed.** The manual's move now copies `data/` if any ledger is halted, or has ended and has no successor, and it gives the real rule. The status names the loss, before the retirement and after it.
The tester's script, which leaves `data/` behind, still shows the ledger unclosed. It passes with `data/` copied. The README lists this as a known issue.

**Tests.** `TestTheStatusNamesALossThatKeepsANodeFromClosingItsLedger` fails without the change to the status. `TestAValidatorThatHasLostItsRecordDoesNotCloseALedgerAfterAnotherHasFailedOver` holds the rule. A ledger that is only halted [now counts the new key](move-after-failover-never-resumes.md).
