# Issued currencies

## The problem

A trial built a regulated currency on release 0.3.0. There was no mint, so it funded 2^53 − 1 units at the launch, and `supply` meant nothing.
Its freeze, written in its own `pay`, leaked through `pay --asset`, `transfer send` and `sponsor add`. When those were closed, the frozen holder still spent what it had moved to another ledger.

## Where the terms live

| Option | For | Against |
| --- | --- | --- |
| In the provider's record of the launch | `consumer show` has them. The provider could bound exports by the cap | A new field in the launch, the record and the genesis, and a rule for successors |
| In the bank of the first state (chosen) | The launch already names that state's root, and a successor inherits it with no more code | The provider must be told that the currency has an issuer |

The provider needs no cap. Each batch of transfers already proves its sender's supply, so a mint raises the bound by itself.

## A mint's event

A new kind, `mint`, would have to be reserved, which breaks any application that emits one. Every reader that adds up balances would also have to learn it: `history`, deposits,
the account index, the explorer, and exchanges' own programs. One that had not learnt it would give a wrong balance. So a mint is a `transfer` from the zero address. No application can
forge that, since the zero account never holds funds. Only the audit had to change.

## One check

`permit` runs before each payment, mint, burn, sponsorship, departure and arrival. It applies the issuer's bans and then the builder's `CheckMove`. Fees and returns skip it, because
nothing could be done about a refusal.

- The first idea was to put it in the one function that changes balances. There a sponsorship is a payment to the credit pool, and a departure one to `Abroad`. The hook could not see who gains.
- It runs before the change. A handler may ignore an error, and a check afterwards would then leave the funds moved.
- A ledger with no hook, on which nothing was ever frozen, pays one branch for each movement and one read for each block.
- The bans are read without a charge of work. A leader may run a transaction that freezes, and then drop it. It would go on looking for bans while its voters did not, and count other work.

## Freezes on other ledgers

| Option | Why not |
| --- | --- |
| Freeze at home only | That is the leak which the trial found |
| The provider keeps the lists, and announces changes in its update log | Any issuer could grow the provider's state and every consumer's, for free. A ledger that launches later has missed the log |
| Send each freeze once, to the ledgers that are allowed then | A ledger that is allowed later knows of none. One that comes back from a full queue is lost |
| Number the rulings, and keep a cursor for each destination (chosen) | |

A **decree** is a transfer of nothing. It uses the existing queues, proofs and relays, and so arrives in order with the funds. The home keeps only each account's newest ruling, so the
list is as long as the accounts that were ever frozen. A decree that comes back moves the cursor back. One timer came, the ten seconds between such tries. Without it a full destination
would be sent the same decrees in every block.

An allowance is the last decree of the first sync, and the provider keeps it. The home cannot enforce it: it does not see a transfer between two other ledgers, nor know which ledger succeeds which.
Any decree marks the currency as issued, and nothing leaves home before one has. The alternative was to prove the terms in each batch, but a relay may cut a proof short, and could have left them out.

A ledger on version 4 of the rules would take a decree for an arrival of nothing, and freeze nobody. No form of the transfer makes it refuse. So the provider sends decrees back until the
destination's genesis, or a proof from its state, shows version 5. It asks for that proof only once an issuer wants the ledger, since a relay then brings a packet with every block.

## Two mistakes in the first version

- **Decrees could fill a whole queue.** Like fees, they were spared the rule that one origin fills at most half. An issuer that froze and unfroze while a destination was stopped then turned back
  every other ledger's transfers to it. Treating them as transfers would let the issuer's own users hold up a freeze. So an origin's decrees now stop at three quarters.
- **A destination could be dropped and allowed at once.** The home dropped a ledger when any decree came back as `destination_not_running`. If that ledger launched while the list was on its way,
  the provider still accepted the allowance at the list's end. The currency could then go there, no freeze ever followed, and `forbid` failed. Now only the return of the last decree drops a ledger.

## Left out

- **Seizing.** A holder can rely on its balance never being taken. An issuer that must replace frozen funds mints them anew.
- **`Context.Mint`.** No application can make funds, and the audit can hold every minted unit to an operation that the issuer signed.
- **A change of issuer.** That belongs to the account, whose keys can be replaced without a rule for each use.
- **A bound on what waits for retired ledgers.** Decrees wait in the provider's state for a successor. If none comes, that line's queue keeps them for good, up to 32,768.
