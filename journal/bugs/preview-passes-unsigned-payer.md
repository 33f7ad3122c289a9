# A dry run passed a file that its payer had not signed

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** `tx send --dry-run` said `would_succeed`, and the same file was then refused as `not_authorized`.

**Cause.** A preview skipped every check of a party for which no key is named. That is meant for drafts, but a file's missing signature is a fact.

**Fix.** The command reports such a file as `would_be_refused`. For a draft, a node now takes only the signatures for granted: the account must be open, the payer not frozen, and the proposal open and the same.

**Test.** `TestAFileThatItsPayerHasNotSignedWouldBeRefused` and `TestAPreviewCountsNoSignatureAndTakesOnlyConsentForGranted`.

**Cost.** None. A program's preview still assumes its payer's consent, so that a payer can look before it signs.
