# A `confined_reads` folder above the home opened every key

**Found by.** An independent tester (a model).

**How it showed.** The program and the home lay under one folder, which the operator named in `confined_reads`. The builder's node then read the signing key, the operator's key, the control token and the provider's data.

**Cause.** Only the system's folders were opened around the secret ones. The operator's paths were opened whole.

**Fix.** They now go the way of the system's folders, after links and relative paths are resolved. That way also mishandled `/`, for which it looked for secrets beneath `//`. Refusing such a setting was not chosen, since it would keep an upgraded validator from starting.

**Test.** `TestConfinedReadsAboveTheHomeOpenNoKey`.

**Cost.** A folder above the home cannot be listed, and what is added to it is readable only after the node's next start. Harbor's own folders in the home stay closed even if they are named. A single file that is named is opened.
