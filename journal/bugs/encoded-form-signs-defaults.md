# A builder's program signed defaults for a value in the `encoded` form

**Found by.** An independent tester (a model), in the area of the clients. Its report and script were lost, so the bug was found again from its name, by reading, and shown on a devnet.

**How it showed.** An operation's type had an `UnmarshalJSON` that filled in a default. For `{"encoded": {"price": 12, "count": 3}}`, which is the form that `app show` gives, plain `harbor` signed
12 and 3. The builder's program signed 0 and 1. It signed the same for `{"prize": 12}`.

**Cause.** [The fix that brought the wrapper](custom-json-signs-other-amount.md) changed only the description. The builder's program gave the whole text to the type's own code, which knew no field
`encoded`. Package json's check for unknown fields does not reach into such code.

**Fix.** A text with a wrapper anywhere is encoded by the description, in every program. Any other text goes to the builder's code, and then each field of a custom part is replaced in turn by
values of every sort. If none of them changes the body or gives an error, the code does not read that field, and the text is refused. A name that appears twice in an object is refused too, where the last one won.

Leaving a field out to see whether the body changes would refuse one that is given with its default. TypeScript has only the description, and already refused unknown fields.

**Test.** `TestABuildersProgramSignsAllThatItIsGivenOrNothing`.

**Cost.** One text cannot mix wrapped values with those in a type's own form. A field that the builder's code ignores on purpose, such as a comment, is refused. That code runs once more for each field, or up to eight times.
