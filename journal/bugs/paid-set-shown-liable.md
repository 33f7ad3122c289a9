# Lying nodes showed a set as liable for a minute after it was paid

**Closed.** The client no longer guesses: see [the client on a proven standing](../clients-on-standing.md).

**Found by.** It was known, and the manual stated it.

**How it showed.** On a devnet whose founders had just been paid, five proxies gave a true but old header of the provider as the newest. A sixth node in the profile was honest. Six of ten new homes believed the founders' signatures; with the fix, none did.

**Cause.** A client believes a replaced set if the horizon in a recent header of the provider has not passed it, and recent meant a minute. Given a header over 5 s old,
Go asked two more nodes, so three liars were enough. TypeScript asked no other, so one was.

**Fix.** A header over 5 s old now makes both clients ask every node of the provider, for up to 3 s, and take the newest. Both figures are those that the Go client already had for finding a newest block.

| The client reaches | A paid set passes for liable for |
| --- | --- |
| One honest, current node | 5 s, however many others lie |
| None | A minute, or half of `trust_for` if that is less |

Both grow by as much as the client's clock is slow.

**Why no bound is zero.** Take a halted consumer, whose old set must be believed. In one run its acknowledgement is still on its way. In another it arrived just after the last header that the client was shown, and the stake is paid.
The client holds the same bytes in both. It can only bound that header's age, and the bound must exceed a block interval, which may be 10 s, plus the error of its clock. Below that it would refuse a healthy network.
A client that hears only liars cannot tell them from a provider that has just stopped. The minute is kept for that case, so that a change of leader or a short stall does not make such a consumer unreadable.

Paying a minute after the horizon has passed would close this window, by arithmetic. It would split the one number that decides payment, liability and pruning, and gain little:
a signature costs its maker only if evidence arrives before the payment, so a set's last moments are free to it even before a client that knows the present exactly.

**Test.** `TestOneHonestNodeShowsThatASetHasJustBeenPaid`, and its twin in `web/client/test/light.test.ts`. Both failed without the fix.

**Cost.** One call to each node of the provider, only when a header of a replaced set is checked and the provider's is over 5 s old. A frozen node then adds up to 3 s.

**A header from the future.** Both clients took one for recent, so with a slow clock they asked no other node, and one liar was enough again. Go's choice among nodes for a header, a query or a status had the same mistake.
Recent now means within 5 s on either side. `TestOneHonestNodeShowsASlowClockThatASetHasJustBeenPaid` and the twin in TypeScript fail without that. A client whose clock is over 5 s slow now asks more nodes, as one with a fast clock does.
A liar who knows the clock's error can still choose a header that seems recent.

**The later payment was tried.** Under version 4 of the rules, the provider paid by the horizon of a minute before. That failed 26 tests in the three packages that were run, among them the published bound on a withdrawal, the reference model and the audit.
It also cures only the wording: evidence is still refused from the horizon on, so in that minute the stake is unpaid but cannot be slashed, and a forgery costs as little as before. It was undone.

**Still open.** `TestLiarsAloneCannotShowAPaidSetAsLiable` is expected to fail. No client can close it, as shown above. A provider would have to publish its horizon a minute before it applies it to both payment and evidence,
and consumers drop their evidence by the published one. That was not tried.
