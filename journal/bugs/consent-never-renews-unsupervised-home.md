# A home without a supervisor was never renewed after a consent

Found by an independent tester (a model), who was attacking [the consent that stays out of the profile](consent-dates-checkpoint-in-future.md).

**How it showed.** After a standstill, a validator consented and ran its node with `node run`. The network went on, but that host's commands said for good that the checkpoint was too old.

**Cause.** Its renewal started from the stored profile, which the client refuses once it has expired. A supervisor starts from what its own node has verified.

**Fix.** `node run` of the provider does so too, and tries every second while the profile has expired. The consent itself still renews nothing there: only a new block does.

**A damaged consent.** The tester also saw by reading that an unreadable `standstill.json` kept every node of the host down, however long ago it was needed. It now counts as no consent, with a warning.
A node that needs one refuses to start and names the command that writes it anew. A checkpoint in it without a set, or with another date than the consent's, is made again.

**Tests.** `TestAConsentStartsTheOtherNodesOfAHomeWithoutASupervisor` failed without either fix. It also fails if the host's other nodes do not start on the consent, which no test had shown.
`TestADamagedCheckpointInAConsentRenewsNothing` covers the last case.

**Cost.** None.
