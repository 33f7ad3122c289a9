# The TypeScript client on a proven standing

[The proof](proof-of-standing.md) and [the clients' policy](clients-on-standing.md) have their own entries. This one has what is particular to TypeScript.

## The problem

The client called a ledger live if its newest block was within 5 s of the local clock, and took 2 s of the provider's silence for "no successor".
A call with a `signal` skipped that question altogether, so passing a signal could turn `UndoneError` into a success. Four known issues came from this.
The modules `history`, `trust`, `lineage` and `newest` imported each other in a circle.

A new test shows the fault with a right clock. Three nodes stand at a block that is under a second old, and the one current node takes 0.7 s to answer.
The client of 0.3.0 ended its events without the deposit and without an error, on a consumer and on the provider.

## Decisions

**Reading stored records.** This client cannot run a Go query over its proof. It used to count fields by hand, as in `skip(2)`, and nothing tied that to the Go types.

| Option | Result |
| --- | --- |
| Write whole decoders by hand, with shared vectors | The layout is still written twice |
| Decode by a description at run time | The results have no static types |
| Compile the queries to WebAssembly | Go's runtime is far larger than the whole client |
| **Write the readers from the Go types** | Chosen. The generator is 60 lines, TypeScript infers each result's type, and a Go test fails when a record changes |

With whole records at hand, a ledger's name, slot, currency and application come from the provider's proof. Before, they took the ledger's genesis and first header.
So opening a ledger no longer needs its first block, or any of its nodes.

**Breaking the circle.** Checking a consumer's old header needs the provider's standing, and that needs the provider's headers checked. But the provider's own headers need nobody.
So `verify` takes a `Guarantor`, which `standing` supplies for consumers and which the provider lacks. The calls have no circle either, and a test holds the imports to the layers.

**A silent network leaves a receipt undecided.** `verifyReceipt` used to pass a receipt if the provider was silent for 2 s, so that a vault could use it. An exchange with a bad link got the same answer for an undone payment.
A vault now says `offline`. This breaks its program once, loudly.

**Short deadlines.** A proof goes on after its caller aborts, and the next call uses it. The first version still failed for names at a deadline of 100 ms:
the caller's signal ended the 300 ms for which the provider is asked alone, so the ledger was never asked. Now the whole look-up outlives the caller, and that wait is skipped once the provider has been slow.

**How long a proof is kept.** The first policy said 10 s from the drawing of its nonce. At a block interval of 10 s, a proof is that old when it arrives, and a reader would wait for a new one before every block.
The time that the proof took is now added, up to 20 s.

**Proxies.** A read already retried after a 429. The calls that give each node one try did not, such as the one for a signed description. A refusal by a proxy no longer counts as that try.
Retrying inside the transport was rejected, since it would also hold up the explorer and a sender that should move on.

## Count

| | Before | After |
| --- | --- | --- |
| `newest.ts`, `ending.ts` and `lineage.ts` | 446 lines | Gone |
| Proofs of standing, fates and the provider's records | | 480 lines, and 154 for the decision that Go's vectors test |
| `events.ts` | 253 | 186 |
| `trust.ts` | 247 | 202 |
| The client, without generated code | 4,162 | 4,823 |
| Durations and counts that could decide an answer | 8: `liveMs`, `dueMs`, two `briefMs`, `surveyMs`, `horizonWithinMs`, a survey's 2 s, `opinions` | How long a proof is kept, and those under "What remains" |
| Functions that guessed | 12: `isLive`, `findState`, `watch`, `askUnlessLive`, `lookForSuccessor`, `endBriefly`, `isFollowed`, `surveyHeights`, `hasRunOn`, `isAtEnd`, `seekLaterBlock`, `providerAnswers` | Gone, as is the check of closings |

The client grew. Besides the proofs it gained the check of built-in operations, the handling of proxies, and the imports of many smaller files.
New timers only pace calls: the hedges of 300 ms for a name and 1.6 s for a proof, the wait that a node is given, and `Retry-After`.

## What remains

- A plain `header()`, and the name of a running ledger, wait for no block. The clock decides whether they look further: beyond 5 s for a header, and 20 s for a name. A liar who knows that a clock is slow can replay a state of that time.
- Nodes of 0.3.0 can prove nothing. `standing/unproven.ts` takes their word after 3 s, and never refuses a cursor on it. Against a devnet of 0.3.0, 48 of 50 tests passed. The other two need a refused cursor and the record of an end.
- A proof that is under way keeps a Node program alive until it ends. That is a block or two, or the patience if no node answers.

## The client's rules in full

A profile from `harbor` follows validators that move. While the client is in use, it proves their addresses once a minute, and sooner if the checkpoint shows a move.
URLs that you added or removed stay that way, and `urls` never changes. If the stored addresses are over a minute old when a program starts, `client.ledger` waits up to 2 s for new ones.

If a proxy answers 429, 502, 503 or 504, the client tries other nodes, and that one again after a pause. A read goes on for `patienceMs`, and a send until its transaction expires.
After a `Retry-After` in seconds, the client leaves that proxy alone for so long, up to a minute.

| When you ask for a name | You get |
| --- | --- |
| The provider answers | The ledger that it proves to hold the name. If that one is running, there is no wait for a block |
| The provider is down, and the ledger that your profile remembers is running | That ledger, after a block or two |
| The provider is down, and that ledger has stopped | `UnreachableError`, since another ledger may have the name by now. Ask by id |
| No node is in reach | After `patienceMs`, the remembered ledger, for signing. Its first read checks the name. To sign offline without that wait, ask by id |

| `state` | Meaning |
| --- | --- |
| `running` | That block became final after you called. The proof takes a block or two |
| `stopped` | No later block was final when you called, as in a halt. One may follow at any moment |
| `ended` | The provider has recorded that block as the last that counts. `successor` is the ledger that took over, if one has |
| `unproven` | Only nodes of release 0.3.0 answered, and the height is their word. A client that has seen the ledger on version 5 of the rules never takes that |

A builder's ledger may give one of these names other arguments. `ledger.sign` checks each operation once against the ledger's own, and throws an
`ArgumentError` if they differ. To sign without a node, give the draft a `maxFee`, or call `sign(domain, key, draft)`. Then `send` makes the check. It needs the
transaction's `unchecked` field for that, which `tx.bytes` alone does not hold.

`application` takes the description that validators with over a third of the power have signed, so the profile must reach that many. To need none,
save `harbor app show --ledger bazaar --json` from the builder's program, ship that with your page, and pass it as
`{ description }`. `describedOperation(description, name, values)` needs no ledger.

A node that gave no answer may hold the transaction. So after a silence, no other node's refusal ends `send`: it goes on until that
node refuses too, or the blocks decide. The same holds after a refusal as `expired`.

A read throws `UnreachableError` after `patienceMs`, 10 s by default. An answer that keeps arriving at 64 kbit/s gets up to two minutes, and one over 96 MiB is refused.

An outage that outlasts `patienceMs` throws `UnreachableError`. With `follow` the reader waits instead, and tells `waiting(cause)` why, unless every node has pruned the block.
A running ledger can be read while the provider is down. One that has stopped cannot, because only the provider can prove that its last blocks still count.

| Case | What to do |
| --- | --- |
| The cursor has no `@id`, and is not the start | Add the id of the ledger that it came from. The provider's is 0 |
| The cursor is from a ledger with another currency | Ask for that ledger by its id |
| Without `follow`, the cursor is past the newest block | Check that it is this ledger's |
| The ledger was ended at a block before the cursor | Take back what you credited after that block, and go on from the cursor in the message |
| You follow a retired ledger, and its name has passed to one that did not take it over | Ask for the old ledger by its id. The new one is another asset |

A successor reuses the number of a transfer that never left. `sentOn` tells the two apart, and without it such a number throws
a `RangeError`.

| Result | How |
| --- | --- |
| Headers | The certificate, under ZIP-215 rules, against the checkpoint. A later set is followed through the provider's headers. A header of an earlier set must be an ancestor of one that is believed, or the ledger's tip, or the provider's standing must show that set to be still liable |
| Receipts | The result's path to the header. Any field that is changed, added or removed is refused, as in `harbor`. An old block that took nodes to prove is kept in `client.profile`, and then verifies offline |
| Events, `ExpiredError` | The client reads all results of each block and rebuilds their root, so none can be left out |
| An event's memo | The transaction's bytes, which hash to the proven id |
| A deposit's currency, and whether one ledger took over another or has its name | The entries of the state that record it, or their absence |
| That a ledger has not ended | The provider's record as of its standing, or a new block of the ledger within its lease |
| An application's description | The signatures of validators with over a third of the power |
| `query`, and its `QueryError` | The ledger's module is run over the proof, which also shows that module's hash. A query that runs for 2 s is stopped. That a query is out of fuel cannot be proven, so it ends in `UnreachableError` |
| `queryUnverified`, `statusUnverified`, `transferUnverified`, `RefusedError` | Not proven. Unlike the Go client, this one cannot run a native query over its proof |
