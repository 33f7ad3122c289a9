# A short list is padded with zeros, if the outer code has a rule about the items

**Closed** by [the rules for a builder's arguments](../builders-arguments.md).

**Open.** Two fixes were tried, and both were undone because they [refused sound lists](sound-lists-refused.md).

**Found by.** An independent tester (a model), in the area of clients and connectors.

**How it showed.** An array of three shares was given 40 and 35, and was saved as 40, 35 and 0. A share's code refused `null`, and the outer code refused a total over 100.

**Cause.** The probe [fills a list](builder-pads-array-of-strict-items.md) with `null` and with copies of its last item. The code refuses both, so the list passes for a slice. An empty list has no item to copy.

**What was tried.**

| Attempt | What it caught | Why it failed |
| --- | --- | --- |
| Put `true` in the list's place, and learn the array's length from package json's error | The shares, and `[]`, unless the code hid that error | Code that tries several forms names the last one, which the list need not be in. It refused `[]` for "a list of points or one point", and `["a"]` for "a list of names or a name and its weight". So sparing empty lists was not enough |
| Look in the value that the code made for an array with the list's items and then zeros | The shares too when the error was hidden, unless the array was converted | It refused five sound lists of four types. And an unrelated field that equalled the list's length passed for its count, so a default of 2 days let the two shares through |

Comparing the list with the description was rejected: a `[4]uint64` whose code reads a list of bits would be refused for two bits.

**Why no probe can do it.** Sound code that takes up to three items, with the same rules and a default of zero, makes the same value of `[40, 35]`. The two differ only on a list whose first three items pass the rules,
and no probe can find such a list for every rule. The builder's code can tell: it reads into a slice, and checks the length.

**Test.** `TestAShortListIsRefusedThoughARuleRefusesEveryFiller` is expected to fail. It holds every short list that either attempt caught.
