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
