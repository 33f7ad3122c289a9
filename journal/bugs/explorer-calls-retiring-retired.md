# The explorer called a retiring ledger retired

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** For a whole maturity period the page said both "retired" and "Retires in 1 min 49 s".

**Cause.** A node says `retired` once its own blocks have ended, and the page preferred that to the provider's record.

**Fix.** The provider's record decides. Without one the page says "ended". `GetStatus` keeps its word, because clients of 0.4.0 take it to mean that no block will follow.

**Test.** "a ledger whose blocks have ended is retiring until the provider has retired it", in `web/explorer/test/answers.test.ts`.

**Cost.** None.
