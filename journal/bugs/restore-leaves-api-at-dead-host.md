# The manual's restore on a new host left the API published at the dead host

**Found by.** An independent tester (a model), while testing the operator's tools.

**How it showed.** After the manual's three steps for a validator whose vote is needed, the provider still published the dead host's API. Users and relays lost that validator.

**Cause.** The last step named only `--address`. `validator update` changes only what it is given, since an API may be on another host.

**Fix.** The step names `--api` too, as the move does. No program changed, so there is no new test. The tester's script passes with that flag.
