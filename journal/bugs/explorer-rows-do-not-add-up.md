# An account's rows did not add up to its balance

**Found by.** A tester (a model) who used release 0.5.0 as a payer would.

**How it showed.** A repayment of 500 was listed as 1, 2, 498 and 500: the interest that had accrued, the two payments, and their total. Offers and
undelegations looked like payments out. No amount had a sign, and no page had an opening balance. `harbor history` had the right balance on each line, but
no signs either, and no balance of any other ledger's currency.

**Cause.** Every event's amount went into the column of amounts, unless a list of names said otherwise. Two earlier fixes had each made that list longer
([a sponsorship](explorer-activity-rows.md), and [fee credit](explorer-counts-credit-as-funds.md)).

## The fix

**Only a movement has an amount.** The bank emits `transfer`, `fee`, `burn` or `asset:moved` at every change of a balance, and no application can emit
those. Each is one row. Any other event is a note, whose number stands beside its name. We read every write to a balance, and found none without its event, so
the rules did not change. The one exception to "from loses, to gains" is the account for other ledgers, through which foreign currencies only pass.

A list of names remains, but it only names rows: "loan repaid" in place of "transfer". An unknown application has a note beside each payment, and the same sums.

| Other way to name a row | Why not |
| --- | --- |
| Any neighbouring event with the same amount | A payment of 5 followed by an undelegation of 5 would be called an undelegation |
| None: every reason is a note | Each delegation, sale and loan takes two rows, which reads as the same fault |

**Balances are counted back from today's.** Nodes keep no past state. The page asks for today's balances, and takes off all that has moved since its last row.
That needs no block before the page, so pruning does no harm. The two queries may be answered from different blocks, so each currency is counted back from its own.

| Other source of an opening balance | Why not |
| --- | --- |
| Forward from the first state | It needs an index and every block, and validators have neither |
| The cursor in the page's address | A forged link would show false balances |

Each page's opening balances are kept in memory, and close the next older page, so turning pages reads no more than before. A link straight to an old page
must read on to the newest block. Past 2,048 blocks, or if the node gives no balance, the page has its rows and says that the balances are not known.

**`harbor history`** and `client.Entry` now have a signed `change`, and `holdings` for other ledgers' currencies. These are added fields, and not added lines, so
scripts that take the first line for the only opening still work. The final check of the sum now covers every currency. Before, a trusted index could leave out any foreign line.

**Also fixed.** A frozen account was called frozen only if it had funds. Prices and budgets lacked decimals, and a transfer's destination was a number.
A link to an account opened the provider's tab; now every link must name a ledger, and each end of a transfer opens on its own.

## Tests

`web/explorer/test/sums.test.ts` launches the three applications with fees and a price of state. It does each rare thing once, such as a slash, a liquidation and a credit that runs out
within a fee, and then sends 320 drawn transactions. In Chromium it turns every page of ten accounts on four ledgers. Each row's balance and each page's opening
must follow from what the account held before the traffic, and end at the node's balance. `RAPID_SEED` chooses the traffic. On 0.5.0 the first account's rows came to 1,000,778, where it held 999,564.

Our first draft checked a page again if the account had changed meanwhile. That could have hidden a wrong page, so the test now waits until no transfer or withdrawal is under way, and checks once.

`statement.test.ts` has answers from different blocks, and `client/history_balances_test.go` has that too, and a successor's opening.

## Cost

- A page of activity takes two more queries, and a statement one more.
- A successor's statement from its start reads its blocks twice, since nodes prove only the own currency under a first state.
- A slash takes stake and not balance, so it is now a note in its holder's activity. The card "Lost to penalties" has the sums.
- Under the first version of the rules, `asset:moved` was not reserved. No built-in application emitted it.
