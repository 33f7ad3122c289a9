# The audit holds tries at a proposal to the rules

An independent tester (a model) read the audit's check of consent after [proposals began to outlive some failures](bugs/officer-vetoes-own-removal.md). It had become looser than the rules.

| It passed | Now |
| --- | --- |
| A second try, or a first key's lone proposal, under any version of the rules | Only from version 6 |
| Any number of tries by one key | One |
| A second try after any `insufficient_funds` | Only if the highest fee left room for a price of state |
| A second try after any `over_session_budget` | The same, and only with a payer |
| A second try after `earlier_transaction_failed` | Only if the transaction named an earlier one |

`TestOnlyWhatVersion6AllowsPassesForAProposal` forges five such histories, and the looser check passed them all.

**What remains.** A block records only a failure's code, and the audit follows neither the state's growth nor its price. If the highest fee was above the charge, it cannot tell an operation that lacked funds from a payer who lacked the price, and allows another key's try.
Nor does it know of tries on a predecessor.
