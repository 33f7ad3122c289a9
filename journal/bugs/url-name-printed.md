# Errors printed the name in a node's URL

**Found by.** An independent tester (a model).

**How it showed.** With `--node http://KEY@HOST`, every error about that node held the key.

**Cause.** `api.ShowURL` hid only the password, and some proxies take their secret as the name.

**Fix.** It hides everything between the scheme and the `@`. An exported profile leaves out such URLs by the same function, so it no longer holds them either. The TypeScript client already removed both parts.

**Test.** `TestAURLIsShownWithoutItsNameOrPassword`.

**Cost.** None.
