# A short list was padded with zeros, if the outer code had a rule about the items

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** An array of three shares was given 40 and 35, and was saved as 40, 35 and 0. A share's code refused `null`, and the outer code refused a total over 100.

**Cause.** The probe [fills a list](bug-builder-pads-array-of-strict-items.md) with `null` and with copies of its last item. The code refused both, so the list passed for a slice.

**Fix.** The probe first puts `true` in the list's place. Package json's error then names the Go type, and an array with more places than the list is refused. That also covers `[]`.

Comparing the list with the description was rejected: a `[4]uint64` whose code reads a list of bits would be refused for two bits.

**Test.** The cases of `split` in `TestWhatATypesOwnCodeWouldDropOrPadIsRefused` failed before. `trail` holds the other side.

**Cost.** One more read for each list that a type's own code reads.

**What remains open.** Code that replaces package json's error with its own, and also refuses both fillers, shows nothing by which to tell an array from a slice.
`TestAShortListIsRefusedThoughTheCodeHidesItsErrors` is expected to fail.
