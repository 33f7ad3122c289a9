# Replacing each disk of a pruning network lost its old certificates

**Found by.** Known from earlier reading. An independent tester (a model) then showed it.

**How it showed.** With `keep_blocks` everywhere, and each provider disk replaced in turn, none of 8 nodes held the certificate that a halted consumer's relay needed. The consumer stayed halted.

**Cause.** A node that started from a snapshot fetched the plain headers of pruned blocks, but never their certificates and sets.

**Fix.** A pruning node passes down its pruned heights as far as the horizon, and asks for each certified header that it lacks or has found damaged, with the request that already served changes of the set. It checks the hash against its own header and the certificate against the set, and writes a segment's worth as a `certificates-` file. Lacking one is no failure of a peer. A height that nobody gives in 10 s is left to the next pass, with a skip that doubles so that a pass ends.

**Test.** `TestAPruningNodeFetchesTheCertificatesOfBlocksThatItNeverHeld`, with a forger among the peers; `TestACertificateThatNobodyHasDoesNotHideOlderOnes`; `TestLostAndDamagedCertificatesAreNamedAsFarAsTheHorizon`.

**Cost.** No format or message changes. Each answer repeats the set, so by arithmetic 21 days of one ledger of 150 validators are some tens of GB, at the pace that peers spare. An operator who replaces every disk faster than that still loses them. A node that keeps every block, among peers that have pruned, fetches only plain headers.

**Knowing when to go on.** Once every copy of a certificate is destroyed, no rule brings it back, and no node can keep an operator from replacing a disk. What was missing is a way to know when that is safe: `GetHeader` for one old height said nothing of the others.
The metric `harbor_holds_history` is now 1 only when no block or header is missing, and a whole pass has found every certificate (`TestANodeSaysThatItHoldsItsHistoryOnlyOnceEveryCertificateHasCome`).
