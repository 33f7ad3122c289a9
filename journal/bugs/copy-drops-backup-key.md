# `--copy` dropped an account's backup key without stopping

**Found by.** An independent tester (a model), who tried to break the fixes for issuers and full states.

**How it showed.** A holder had added a second key with a threshold of 1, and lost the first. On a copy its balance was locked, and the launch had said nothing.

**Cause.** The check passed any keychain under which the first key can act alone. It cannot know that the key still exists.

**Fix.** Every keychain counts but that of the first key alone.

**Test.** `TestACopyLosesEveryKeychainButThatOfTheFirstKeyAlone` failed without the fix, and the tester's script passes. A test of the command had demanded the old behaviour.

**Cost.** More copies need `--reset-keys`.
