# A private key that was typed as a stray argument was printed

**Found by.** An independent tester (a model).

**How it showed.** `harbor keys new dave KEY` and `harbor keys KEY` printed all 64 digits.

**Cause.** The errors for an unexpected argument and an unknown command did not use `chain.Quote`.

**Fix.** Both use it now.

**Test.** `TestAStrayArgumentThatMayBeAKeyIsNotRepeated`.

**Cost.** A stray hash is not repeated either.
