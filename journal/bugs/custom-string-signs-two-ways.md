# A string with its own `UnmarshalText` was signed differently without the builder's code

**Found by.** An independent tester (a model), by reading the journal.

**How it showed.** A type that turns `"usd"` into `"USD"` was signed as the second by `harbor`, and as the first by TypeScript.

**Cause.** A description gave such a type as a plain string, so a client without the code took the text for the underlying value.

**Fix.** Such a type gets [the wrapper](custom-json-signs-other-amount.md) that other such types have. A client without the code must write `{"encoded": "USD"}`, and a bare string is refused.

**Test.** `TestAStringMeansTheSameWithItsTypesCodeAndWithout`.

**Cost.** A description cannot tell code that rewrites from code that only checks. So once a builder rebuilds, every program that passes such a string without the code must wrap it. The fix was first left out for that reason,
but a refusal that names the field is better than a signature on another value. No built-in operation has such a type.
