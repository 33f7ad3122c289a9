# Accounts without a key, and ledgers that cannot take funds

A payment to `chain.Abroad` succeeded and was lost. That address is the `from` of every arrival, so an exchange that refunded
"the sender" destroyed money. The stake pool, the deposits and the lending pool swallowed payments in the same way, and another
ledger's currency stayed in a consumer's fee pool for ever.

An address is a hash, so a ledger cannot see that it has no key.

| Option | Why not |
| --- | --- |
| Remember each call of `ReservedAddress` | The list would depend on what a program links, and blocks on the list |
| A prefix for reserved addresses | The released ones have none, and hold funds |
| A list in `Application` | An escrow for each lot cannot be listed, and a list cannot change with a version |
| **A function, `IsKeyless`, beside Harbor's own three** | |

The price is that a builder must set it. The example does. A transfer to such an account is judged after `OnArrival`, by whether
the funds are still there, so one rule serves an inbox and an escrow. The fee pool passes everything on, since gifts to it were
documented and work. A consumer sends 32 foreign currencies at a time from a moving start, so dust keeps none back.

What was paid to these accounts under version 2 stays there. The state does not say whose it was.

## A destination on the first rules

The provider queued transfers for a consumer on version 1, which reads no queue, and its export claimed no line. So the funds
waited, and were lost if it retired. Now every export claims its line, which also mends version 2. From version 3 the provider
returns such a transfer at once. It cannot return one that is already queued: the consumer may move and take it from an old proof.

No header says which rules a consumer is on. The provider marks those that started on version 1 and never dealt with it, and
clears the mark at their first proof of transfers. The first idea was to let that proof ride on the next acknowledgement, but a
ledger younger than `maturity_period` sends none. So the provider asks relays for it. A relay could make that proof from a
version 1 state. Transfers would then wait as they did before, and none would be lost.

The same gap left the last confirmations of a young ledger unsent for days, which would have set off the alert for a stuck
queue. A confirmation is now worth a packet after 30 s.

## Three faults of rewards

- **A full provider returned a new consumer's fees,** since they made a new balance. The pool is now exempt. It grows by one
  entry for each currency, and the validators approved each.
- **4,096 trifles hurried an hour's backlog into a minute,** for 34 times the earnings. The stream's length was a mean weighted
  by amount, but rounded down, so each trifle took off a block. It now rounds toward its present length. And only a fee pool may
  date a transfer, or a large gift with a false date would still halve the wait. The same trifles now raise 47,693 to 49,651,
  which is that stake's share of the trifles themselves.
- **Dust in 640 currencies made every claim fail,** at about 6 of work each. A claim now pays 64. "The largest first" means
  nothing across currencies, whose issuers choose the unit, and "the lowest ids first" lets fresh dust starve the rest. So running
  ledgers go first, and the others take turns. Every record still has 16 bytes for each currency that ever paid a fee. By the
  arithmetic of work, a claim with one validator fails near 6,000 currencies, each of which takes an approved launch. That [is an open bug](bugs/claims-fail-with-many-currencies.md).

## The accounts

| Account | What it holds | A payment or transfer to it |
| --- | --- | --- |
| `chain.Abroad` | The ledger's currency that other ledgers hold | Refused |
| `chain.StakePool`, `chain.DepositPool` | The provider's stake, and the deposits of launches | Refused, on every ledger |
| `chain.CreditPool` | Fee credit | Refused |
| `chain.FeePool` | Fees | Passed on to the stakers |
| An application's own, such as the lending pool | What its operations put there | Refused, unless the application passes a transfer on |

A refused payment fails with `account_has_no_key`, and a refused transfer either fails with that code or comes back. No item can be given to any
of these accounts. To refund an arrival, send a transfer to the ledger and the sender that its `asset:arrived` event names.
