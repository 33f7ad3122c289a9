# A signer that was rolled back to before a launch forked that consumer

Found by an independent tester (a model).

**How it showed.** Two of four remote signers went back, with a reboot, to before quill's launch. Both signed on quill at once, beside a laggard. A reader got a verified balance of 1 where a saved block had made it 778.

**Cause.** A home with no trace of a consumer began a sound record for it, even while the provider's record was under [rule R10](../rebooted-validators.md).

**Fix.** The new record is unsure if the provider's is, or if the consumer was launched before that doubt ended. An empty file beside the provider's record names the height of the first new vote after the doubt.
The height at which the node ends R10 would not do, since it may then still be running its log. A field in the record would keep 0.4.0 from reading it.

**Test.** `TestAConsumerThatARolledBackSignerMayHaveRunBeginsUnsure`. On real processes, a renamed boot mark stood in for the reboot.

**Cost.** A validator that was rebooting while a consumer launched waits for its peers there too. One with no seat on the provider casts no vote, so after a reboot it begins every consumer in this way.
