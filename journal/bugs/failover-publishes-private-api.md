# A failover published an API that had been private

Suspected by an independent tester (a model), in the area of the operator's tools, and then shown on the real programs by the test below.

**How it showed.** The manual's `validator init` on a new host made the default configuration, which listens on every interface, and `validator update` then published it.

**Cause.** That choice lived only in the dead host's `validator.toml`.

**Fix.** In a home that has joined, `validator init` asks the provider. If the same operator has registered that name without an API, the new host's is private too, unless `--api` is given.

**Test.** `TestANewHostKeepsItsValidatorsAPIPrivate`.

**Cost.** The command may wait 10 s for a provider that does not answer. It then says so, and keeps the usual default.
