# A stopped ledger named its frozen validators late

It was known from earlier reading. The manual had been loosened from 15 s to "a minute or more", and the code left as it was.

**Cause.** A node asked each unheard validator once, eight a second, and none while it was out of touch itself. One that had answered and then froze was found only by chance.

**Fix.** On a stalled ledger a node asks whoever it has not heard or asked for 7 s, up to a quarter of the set each second. With the 3 s for an answer that makes 14 s.
One that owes an answer is asked again too, so a single question that a peer ignored no longer leaves it named.

The engine's harness, with 150 validators:

| Frozen | All are named by every node, before | After | Messages that a node sends each second, before | After |
| --- | --- | --- | --- | --- |
| 55 | 12.3 s | 9.3 s | 55 | 52 |
| 5 more, 20 s later | Not in 60 s | 10.3 s | 43 | 47 |
| 120 | 19.3 s | 10.5 s | 44 | 57 |

No node named a live validator in any of these. With 90 alive, every node was readable at each quarter of a second.

**What failed.** The first version sent 21 questions a second from a node that was out of touch, where `TestAnOverdueCertificateSetsOffFewQuestions` allows 17. Such a node's own inquiry now counts toward the quarter.

**Test.** `TestAStallNamesInTimeHoweverManyFreezeAndWhenever` fails without the fix.

**Cost.** The messages above, for as long as a ledger is stalled or halted. A node whose patience is over a second asks more slowly, as it does everything else.
