# A running remote signer undid a key that its operator put in place

**Found by.** An independent tester (a model), by reading. A developer (a model) then showed it on real processes.

**How it showed.** Another key was copied over `signing/1.key`. Within 3 s the signer had renamed it to `1.key.damaged`, and written its own back. A signer on the wrong key would so restart on the wrong key.

**Cause.** One changed digit makes a plain key's file that of another key, so the signer took every other key for damage.

**Fix.** A file that opens, and shares under half of its bytes with the held key, is the operator's and stays. The signer writes its own key beside it, as `1.key.replaced-` and eight digits of the public key, since that may be the last copy.
Asking the provider which key is published would fail just when the wrong key has stopped the provider.

**Cost.** A wrong key that is copied over the right one stays too, as it does in a validator's home. The operator must then rename the right one back.

**Test.** `TestSparesLeaveAKeyThatTheOperatorHasPutInPlaceAndKeepTheirOwnBesideIt` failed without the fix.
