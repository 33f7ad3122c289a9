# A TypeScript test wanted 15 blocks a second

**Found by.** The set-up of `web/client/test/succession.test.ts` failed once on overloaded cores. A model repeated it: of three copies at once on four cores, all three gave up waiting until the provider had retired tessel.

**Cause.** The test was wrong. The provider's waits count blocks as well as time, and at the test's block interval of 10 ms a retirement takes 900 blocks. The test allowed it a minute. The loaded provider made about 17 blocks a second, and fewer at first. The wait for the founders' pay had the same fault.

**Wrong guess.** That the provider had stalled, or that the 6 s lease had run out. The provider went on throughout, and its record gave the height that it waited for.

**Fix.** Both waits allow 2,000 provider blocks, and fail if no block comes for a minute. The old minute was up to 6,000 blocks on a machine that keeps the interval. The network's settings and every assertion are unchanged.

**Test.** The same three copies at once pass, in 158 to 170 s.
