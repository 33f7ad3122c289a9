# With one large validator down, a halted consumer never resumed

Found by an independent tester (a model), who was testing the core. [The pacing of echoes](restarts-collapse-1950-nodes.md) had just caused it.

**How it showed.** Of 100 validators, one with 30% was down while a consumer halted. None of the other 99 answered a read or took a packet, so the halt went on after the relays had returned.

**Cause.** A proof lasted 5 s, and a second more for each further eight of the largest third, dead or alive. That was one validator here. But the living needed 48 for a third, at eight a second, so each proof had run out before it was whole.

**Fix.** The length goes by the validators on whom the proof rests (`standing.Proof`).

| Option | Verdict |
| --- | --- |
| Count only those with a link | Not built. A frozen validator keeps its link, and a faulty one could keep it and return no echo |
| Ask more than eight when the proof would lapse | Not built. On full machines the large are late too, which brings the storm back |
| Let a halted node take a packet though it is not current | It ends the halt, but leaves the ledger unreadable. [Built later](two-wiped-quorum-takes-no-packet.md), after two more such stops |

**Test.** `TestAStalledLedgerStaysReadableWhileItsLargestValidatorIsFrozen` fails without the fix.

**Cost.** The oldest word in a proof can be 23 s old among 150, if nearly all are needed for a third. When large validators fall silent, a stalled ledger can be unreadable for some seconds, until enough of the small have been asked.
