# A lone validator never heard the provider's answer

An independent tester (a model) found it, in the area `engine`. A consumer with one validator made no block after a key rotation and a restart.

**Cause.** The provider's word that the old set is liable comes from an inquiry in the background, which wakes nobody. The verdict was read again only on a peer's message, and there was no peer.

**Fix.** A node that is behind weighs its standing again on the timer with which it already asks its peers, about once a second.

**Test.** `TestALoneValidatorGoesOnOnceTheProviderHasSpokenForItsSet` fails on the old code.

**Cost.** None.
