# A string with its own `UnmarshalText` is signed differently without the builder's code

This bug is open.

**Found by.** An independent tester (a model), by reading the journal.

**How it shows.** A type that turns `"usd"` into `"USD"` is signed as the second by `harbor`, and as the first by TypeScript.

**Cause.** A description gives such a type as a plain string, so a client without the code takes the text for the underlying value.

**Why it is open.** The cure is [the wrapper](bug-custom-json-signs-other-amount.md) that other such types have, which is one more case in `mayMisread`. With that line the test passes. But a description cannot tell code that rewrites from code that only checks, so every program that passes such a string bare, as the manual says, would be refused. It was left out for that reason.

**Test.** `TestAStringMeansTheSameWithItsTypesCodeAndWithout` is expected to fail.
