# In the example auction, a frozen bidder could not be outbid

**Found by.** An independent tester (a model), who tried to break the fixes for issuers and full states.

**How it showed.** With `--issuer`, the issuer bid 1 and froze itself. Every higher bid failed, and the lot went for 1.

**Cause.** A bid refunds the last bidder in the same transaction. A pause would also have run out the clock. And the manual said that an issuer works with any application.

**Fix.** The example refuses a launch with an issuer, and the manual says what an application must allow for. Claims for refused refunds and a clock that stands still would double the example's handlers, and `lending` shows both.

**Test.** `TestALaunchWithAnIssuerIsRefused` failed without the fix. The tester's script now ends at that refusal.

**Cost.** The example cannot have an issuer.
