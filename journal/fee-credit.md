# Paying a player's fees

## The problem

A new player could send nothing on a ledger with a fee. A founder could pay the player a little, but then anyone could make
accounts by the thousand and cash those payments out. On a ledger whose application has no `pay`, even that was impossible.

## The options

These were decided by argument. Only the last was built.

| Option | Why it was left |
| --- | --- |
| A second signature on each transaction, by whoever pays | It is the most exact consent. But it needs a new transaction format, which the block store, the compact wire form, batch verification and both clients all read by hand. It doubles the cost of the signatures, and the founder must run a signing service |
| An allowance on the sponsor's own balance | Thousands of senders would draw on one balance. Pools count what each sender has pledged, so they would have to count by payer too. One payment by the sponsor would void all that its players had waiting, after nodes had checked and passed it on for nothing |
| An allowance in escrow, which its sponsor can take back | The record must name the sponsor. With one record for each player, a stranger can take the place and block the founder. With several, a fee needs a scan that strangers can lengthen. It also hides funds from an application that allows no payments |
| **Credit that is paid for at once and for good** | Chosen |

## What was chosen

`harbor-sponsor` opens an account and moves an amount to one account without a key, `chain.CreditPool`. A record holds what is
left for each player. A fee or a price of state is taken from that first.

- The sponsor's consent is its own transaction, and the amount is all that it can lose.
- Nothing is free. Each fee is still moved and each price burned, with the usual events, so every tool that adds up balances
  stays right without a change. The new entries count toward the state's limit and price.
- Transactions keep their bytes and ids, and pools still count by sender.
- A charge is split between credit and balance when the credit runs short. Taking it whole from one or the other would strand
  the last units, and a pool could not then treat balance plus credit as one sum.

The price is that credit given to a player who leaves is never used. The manual says to give a little at a time.

## Details that were easy to miss

- A look at the credit is one more read of the state for each transaction. A block and a gate each read the pool's balance
  once, and skip the look while it is zero, so a ledger without sponsors does not pay for it.
- An application may move any account's funds, so it could have emptied the pool and left credit that pays nothing. The bank
  refuses that, on the path that transfers between ledgers use too.
- A first state counted every unknown record of the bank as part of a takeover, which a copy of a ledger drops. Credit belongs
  with the balances, so a copy keeps it, and a first state is refused if its credit is more than its pool holds.
- The audit follows each account's credit from the events. It fails if credit appears unpaid, or pays for another sender.

## The rules as they stand

`harbor sponsor add`, or `app.Sponsor` in a program, opens an account and gives it *fee credit*. Every ledger has this
operation, from version 3 of Harbor's rules, and one transaction can sponsor 16 accounts.

- The sponsor pays the amount at once, and is never charged more. Anyone may add to an account's credit.
- Credit pays that account's fees and its price of state, before its balance does. A failed transaction uses it too.
- The player cannot pay with it, and nobody can take it back. So give a little, and add more for those who stay.
- On a ledger without a fee, an amount of 0 is enough to open the account.

The player signs ordinary transactions, so the sponsor need not be online. `harbor sponsor show` tells what is left. The
funds wait in `chain.CreditPool`, so that account is the `from` of a fee that credit pays. A handler can sponsor too,
with `Context.Sponsor`, for example out of a treasury.
