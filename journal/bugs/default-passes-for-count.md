# An unrelated default hid a padded array

Found by an independent tester (a model), in the area of builders' programs.

**How it showed.** A builder's type with a default of 2 days saved `[40,35]` as 40, 35, 0.

**Cause.** A guess took any number that equalled the list's length for a count of its items.

**Fix.** None. That guess also [refused sound lists](sound-lists-refused.md) and was taken out, so this is part of [the open bug](builder-pads-array-under-a-rule.md).

**Test.** `TestAShortListIsRefusedThoughARuleRefusesEveryFiller` is expected to fail.
