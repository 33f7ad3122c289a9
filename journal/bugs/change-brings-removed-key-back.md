# `account change` put back a key that another change had just removed

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** One officer removed carol while another removed dave. Both got receipts, and carol then emptied the account. Two files that were signed in turn and sent in order did the same.

**Cause.** The command turns a difference into a whole keychain, and nothing that it signed said which keychain it had read.

**Fix.** Under version 6 of the rules, the command puts `harbor-expect-keys` before `harbor-keys`. That fails with `keys_changed_meanwhile` unless the account still has the keychain that was read. The account's proven report says whether the rules have that operation, so no node can talk a client out of it. Programs have `app.ExpectKeys` and `accounts.expectKeys`.

**Test.** `TestAChangeOfKeysUndoesNoOtherThatCameFirst`, and one in TypeScript's `accounts.test.ts`.

**Cost.** About 50 bytes on a change. The later of two overlapping changes pays its fee, and must be made again. A bare `harbor-keys`, as release 0.4.0 sends it, still sets the whole keychain.

An added field of `harbor-keys` was rejected. It needs a new type of argument, so programs that call `app.SetKeys.With(keychain)` would stop compiling. A second kind of change would have had to join every list that names `harbor-keys`.
