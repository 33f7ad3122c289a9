# The audit passed a fork among validators that its home did not list

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** The auditor's home had joined from the founding file. A later validator held another history, and the audit printed `nodes heard 1, unreachable 0` and `No violation`.

**Cause.** The nodes came from the profile alone.

**Fix.** The audit adds the APIs that the validators in the set publish, which the provider proves. A validator that publishes none is still compared only if the profile lists it.

**Test.** `TestBothCheckersFindWhatTheirHomeDoesNotList` in `cmd/harbor-lab`.

**Cost.** One query.
