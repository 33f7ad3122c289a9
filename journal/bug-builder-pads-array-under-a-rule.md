# A short list was padded with zeros, if the outer code had a rule about the items

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** An array of three shares was given 40 and 35, and was saved as 40, 35 and 0. A share's code refused `null`, and the outer code refused a total over 100.

**Cause.** The probe [fills a list](bug-builder-pads-array-of-strict-items.md) with `null` and with copies of its last item. The code refused both, so the list passed for a slice.

**Fix.** The probe first puts `true` in the list's place. Package json's error then names the Go type, and an array with more places than the list is refused. That also covers `[]`.

Comparing the list with the description was rejected: a `[4]uint64` whose code reads a list of bits would be refused for two bits.

**Test.** The cases of `split` in `TestWhatATypesOwnCodeWouldDropOrPadIsRefused` failed before. `trail` holds the other side.

**Cost.** One more read for each list that a type's own code reads.

**Code that hides its errors.** If it replaced package json's error with its own, and also refused both fillers, the list was still padded. That was shown on a devnet too.
The probe now also looks at the value that the code made (`schema/padded.go`), and refuses a list if an array there holds its items and then only zeros. No other text has to be accepted, so no rule can get in the way.
Lists and arrays are paired by name, or else with any field that the text does not name. A list of bits passes, since its items are not the array's words. So does an array with a count of its items beside it.
The four short lists of `TestAShortListIsRefusedThoughTheCodeHidesItsErrors` were signed before. It costs one more read of the value and of its items.
Code that copies a shorter list into an array on purpose, and keeps no count, now needs the whole array or the `encoded` form.

**What remains open.** Code that does all of that and then keeps no such array, as when it moves the items to three fields or converts them, or is given an empty list.
Sound code that takes up to three items, with the same rules and a default of zero, makes the same value of `[40, 35]`. The two differ only on a list whose first three items pass the rules,
and no probe can find such a list for every rule. `TestAShortListIsRefusedThoughTheCodeKeepsNoArray` is expected to fail.
