# A short list was padded with zeros, if its items' code refused null

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** An array of three legs was given two, and was saved with a third of price 0. The leg's own `UnmarshalJSON` would have refused that.

**Cause.** The probe tells an array from a slice by filling the list with `null` and seeing that a last item is ignored. The leg's code refused the first `null`, so the list passed for a slice.

**Fix.** It also tries copies of the list's last item, up to 1 MiB of them.

**Test.** The cases of `route` in `TestWhatATypesOwnCodeWouldDropOrPadIsRefused`.

**Cost.** One or two more reads for each list that a type's own code reads.

**What remains.** An empty list of such items has nothing to copy, and the code treats it alike as an array and as a slice. It reads as if the field were missing, which that code must itself refuse.
