# Five small finds

**Found by.** An independent tester (a model), whose report this is.

One script shows all five, 2 of 2 times. Its control leaves out each trigger, and passes.

| Name | Promise | What happens | Cause, and a fix |
| --- | --- | --- | --- |
| grouping-read-as-decimals | The manual | In a table with semicolons, `5,0000` (50,000 in groups of four) pays 5, and `1000,000` pays 1,000. Exit 0 | `ambiguous` in grants needs 1 to 3 digits and then exactly 3. Refuse three or more decimals |
| rekeyed-officer-cannot-approve | The manual | Once an officer has replaced its own account's key, `account approve` takes an early approval from neither key. In one run by hand, the removed key could still give the last approval, and the new one could not | `signedSender.officer` takes the signing key's address as the officer. Let the command name the officer's account. It is kin to first-key-cannot-propose-or-cosign |
| paid-but-fails | The manual | With its output on a full disk, `pay` pays, exits 1 and names no transaction. A retry would pay twice | `printReceipt` returns the bare error. Say that it is saved, with the id |
| paused-batch-burns-fees | None directly | A batch of 2,000 rows in a paused currency pays nobody, spends 20,000 on fees, and advises another run | Preview a row first, or stop at the first `currency_paused` |
| inspect-hides-proposed-payment | The manual | `tx inspect` shows a proposed payment's payee and amount only as bytes | `decodeOperations` does not go into `harbor-propose` |

**Open.** `bugs/run commands-mislead-in-small-ways` shows it, and is expected to fail. No fix has been tried.
The first two rows have since been fixed, though an officer's new key cannot give the last approval.
