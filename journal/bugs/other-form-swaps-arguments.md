# A ledger can read a signed operation's arguments in another order

**Open, and narrowed.**

**Found by.** An independent tester (a model), by reading the journal.

**How it shows.** A builder's `sell` takes a price and then an item. A program signs the built-in `sell` of item 7 at 500, and offers item 500 at 7. Commands and TypeScript compare the forms first, but may take one node's word. Go compared nothing.

**Cause.** A transaction names an operation's kind, and [not its form](../builders-arguments.md).

**What was mended.** Go's `Ledger.Sign` now compares a built-in operation with the ledger's description, and returns `ErrOtherForm`. A `chain.Operation` has no room for a form, so package `app` knows a built-in one by the address of its kind's text.
A builder's own operations are not compared, since a program may declare them with other field names. The check costs one call for each kind and client, and none on a ledger whose application has the built-in one's name.

**What is open.** A node that lies can let the mistake through. So can signing without a node: `client.Sign`, a draft with its own `MaxFee`, and TypeScript bytes that are stored without their mark.

**No ledger can mend that alone.** The built-in `sell` of item 7 at 500, and the builder's of item 500 at 7, are the same bytes. A ledger that refuses the one refuses the other, and with it every `sell` from the builder's own program.
So the signer has to add something.

**An attempt at that, not kept.** An operation `harbor-expect-form` held a kind and 8 bytes of its form's hash, and failed unless the ledger's form was the same. It went before each built-in operation.

| Case | Result |
| --- | --- |
| The swapped `sell`, under version 6 of the rules | Fails, as it should |
| A plain payment | 172 bytes in place of 141 |
| A payment on a ledger under version 5 | Refused. A ledger stays there until its builder rebuilds |
| A payment by a session that may only `pay` | Refused |

Sessions could be made to allow it. But a signer must still know the ledger's rules, and the open cases are just those in which it has asked nobody, or only a liar. If it guesses 6, sound payments are refused. If it guesses 5, nothing is gained.
Signers that guess differently also make different transactions of one row of a batch, and two homes pay a row once only because theirs are equal. That last point is reasoned, and was not run.
Once no ledger is left on version 5, every signer could add it.

An independent tester (a model) then found that `SendSeries` signs by another path. It now checks every draft before it sends the first. By reading, Go still does not look inside a proposal.

**An attempt under version 7 of the rules, not kept: refuse the ambiguous bytes.** A consumer refused an operation that has a built-in one's name and another form, if its bytes also decode as the built-in one. That needs nothing of any signer, so it also covers vaults, liars and old clients.

| Case | Result |
| --- | --- |
| The swapped `sell` | Refused, and the expected failure passed |
| The builder's own `sell`, sent rightly by `tx call`, on real processes | Refused too. Two numbers always decode as the built-in offer |

So the move to version 7 would have switched off a running ledger's operation until its builder renamed it. If that operation is `withdraw` or `cancel`, users' funds are stuck meanwhile. That is worse than the rare mistake which it prevents.

These were reasoned, and not built:

| Option | Why not |
| --- | --- |
| The builder's signers add a mark, which the ledger demands | It stops every released client of a ledger that has its own `buy` or `mint` |
| Refuse such an application only at a new launch | The manual allows these names, and running ledgers stay exposed |
| A built-in operation ends in a short tag, which a ledger strips only if its form is the built-in one | The most promising, since it stops no builder and needs no operation of its own. But a native ledger stays on version 6 until its builder rebuilds, and would refuse it. A tagged `pay` would also differ from the same row of a batch in a home of 0.5.0 |

**Tests.** `TestSignRefusesABuiltInOperationThatTheLedgerReadsInAnotherOrder` failed before. The check also held on real processes, with a module whose `sell` takes the price first. `TestALedgerRunsNoArgumentsThatWereWrittenForAnotherForm` is expected to fail.
