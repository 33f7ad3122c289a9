# `validator update --api` published an address on which nothing listened

**Found by.** An independent tester (a model).

**How it showed.** A validator that was made with `--private-api` published an API, and went on listening only on its old local port.

**Cause.** The command changed `api` and left `api_listen`, which goes first.

**Fix.** Publishing a private API clears the `api_listen` that hid it. Any other listener is the operator's own, as behind a proxy, so it stays and the command says so.

**Test.** `TestAPrivateAPIIsServedWhereItIsPublished`.

**Cost.** To put a proxy before a private API, set `api` in `validator.toml` and run `validator update` without `--api`.
