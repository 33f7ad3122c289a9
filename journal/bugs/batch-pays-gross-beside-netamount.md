# A batch paid `Amount` beside `NetAmount`

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** `Account,Amount,NetAmount` paid the gross amount, where `Net amount` [is refused](batch-pays-balance-column.md). So did `NetPay`, `To pay`, `Payment` and `Due`.

**Cause.** A title was split into words only at what is not a letter, and the list of words was short.

**Fix.** A capital starts a word too. `amount` and `payout` count anywhere in a title, and `net` may be joined to the next word, since some databases drop the capitals. `pay`, `payment`, `payable`,
`due` and `owed` count as a title's last word, so `Payment id` does not. A date such as `05.01.2027` is no longer taken for a number.

No rule without words was found that keeps ordinary sheets working. The row `bob,100,80` is the same under `Hours` as under `Net`. Neither of these was built:

| Rule | What it would refuse |
| --- | --- |
| Any second column of numbers | Every sheet with invoice numbers |
| A column whose numbers are a little below the amounts | The year beside wages of 2,500, and an invoice number in one month but not in the next |

**Test.** `TestATitleOfMoneyCountsHoweverItIsSpelled`. `TestOtherColumnsThatLeaveNoDoubtAreIgnored` holds the other side.

**Cost.** A sheet with serial numbers under `Payment` is refused until that column is renamed.

**What remains.** Beside `amount`, numbers under any other title, such as one in another language, are ignored, as the manual says. The column titled `amount` is then paid.
