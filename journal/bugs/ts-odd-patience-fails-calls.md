# A `patienceMs` of `Infinity` or 2500.5 failed TypeScript's `application()`

An independent tester (a model) found it. The error blamed signatures.

**Cause.** `askAll` passed the value on as a call's timeout, which must be a whole number that a timer can hold.

**Fix.** `Nodes` rounds it up, and limits it to 12 days.

**Test.** "any patience gives a call a timeout that a node can read and a timer can hold", in `web/client/test/nodes.test.ts`.

**Cost.** None.
