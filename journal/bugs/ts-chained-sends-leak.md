# Each TypeScript send that followed another kept 5 KB for ever

Found by an independent tester (a model).

**How it showed.** In chains of five, Node's heap grew from 18 to 34 MB in 4,000 sends.

**Cause.** The wait for a predecessor left a listener on a signal from `AbortSignal.any`. Node never collects such a signal.

**Fix.** The wait uses `untilAborted`, which removes its listener. The tester's script now measures 55 bytes a send.

**Test.** "a send that has waited for its predecessor leaves no listener…" in `web/client/test/failover.test.ts`.

**Cost.** None.
