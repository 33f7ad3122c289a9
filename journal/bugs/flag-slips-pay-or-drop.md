# `--memo $EMPTY --sign-only` paid at once

Found by an independent tester (a model), in the area of the clients.

**How it showed.** With an empty, unquoted variable, `--sign-only` became the memo, and the payment was sent. `tx send` then refused the receipt and advised writing a file with `--sign-only`, which paid again. `events --account dave --account carol` exited 0 without dave's deposits.

**Cause.** The parser takes the next word as a flag's value whatever it is, and keeps the last of two values. [The earlier fix](empty-after-pays-anyway.md) saw only a quoted empty value.

**Fix.** For every command, the console refuses one of the command's own flags as a separate value, and two different values of a flag that takes one name or text. `tx send` says that a command without `--sign-only` has sent its transaction.

**Left as it was.** Global flags and numbers may be repeated, since wrappers override them that way. A second payee or account is always refused by its name.

**Test.** `TestAFlagNeitherSwallowsAnotherNorDropsAValue`, which failed before the fix.

**Changed test.** Five rows of `TestUsingTheLedgers` gave a bad name by repeating its flag. They now put it in the good one's place, and expect the same refusals.
