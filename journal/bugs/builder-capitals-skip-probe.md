# A builder's program signed a misspelt field's default, if an outer name had other capitals

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** A struct without tags held an `Order` with an `UnmarshalJSON`. `{"order":{"price":12,"cuont":3}}` was saved with the default count. With `"Order"` it was refused.

**Cause.** [The probe](builder-signs-other-than-given.md) looks up the values that have their own code by path. The checker wrote those paths with the description's names, and the probe with the text's. The test had such a type only at the top, where the path is empty.

**Fix.** The checker's paths have the names as they were given.

**Test.** The cases of `basket` in `TestWhatATypesOwnCodeWouldDropOrPadIsRefused`.

**Cost.** None. The checker's errors name a field as the user typed it.
