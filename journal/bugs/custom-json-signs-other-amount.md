# One text was signed as two amounts, with a builder's code and without

**Found by.** An independent tester (a model), by reading, in the area of the clients and connectors.

**How it showed.** A type held cents, and its `UnmarshalJSON` read 12 as 1,200. For `{"price": 12}` the builder's program encoded 1,200, and a description encoded 12. Bytes whose
`UnmarshalText` reads hex had the same fault, since `"abcd"` is base64 too.

**Cause.** A description gave such a type as what it is made of. That is safe only if the type's own code refuses that form.

**Fix.** A type with an `UnmarshalJSON`, or bytes with an `UnmarshalText`, is described as a struct with the one field `encoded`. That has the same encoding, so a user without the code writes
`{"price": {"encoded": 1200}}`, and a bare 12 is refused. The change is in the description, so it needs nothing new of a client. Forms now say `custom`.

Refusing every custom type would have shut out users who give an enum's number, as the manual told them to. An `UnmarshalText` cannot take a number, so those are unchanged.

**Test.** `TestNoTextMeansOneThingWithATypesCodeAndAnotherWithout`.

**Cost.** Scripts that give such a value without the builder's program must wrap it, once the ledger's nodes are rebuilt. No built-in operation has such a type.

**What remains.** A string type with an `UnmarshalText` is still given as the underlying string, as documented, and a list of pairs as a map. Code that rewrites those is not run.
