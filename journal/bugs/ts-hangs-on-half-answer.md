# In Node 20, a TypeScript call hung when a connection died in the middle of an answer

Found by an independent tester (a model), who was testing the clients and connectors.

**How it showed.** A proxy passed the first 20 KB of a page and then nothing. `events` was still waiting after 40 s, and so was a `send` whose
signal had fired at 15 s. It happened only in a program whose garbage was collected meanwhile.

**Cause.** connect-web calls `fetch` with `redirect: "error"`, and with that Node 20.20 loses the abort signal at the first collection after the headers.
Every timeout of the client rested on that abort.

**Fix.** `web/client/src/transport.ts` reads each body through a stream of its own, which fails when the call's signal aborts and cancels the
reader, so that the connection closes. Racing the call against a timer would have ended the wait and left the connection open. Following redirects
would have let a node send the client elsewhere.

**Elsewhere.** Node 20 also collects an `AbortSignal.timeout` that only `AbortSignal.any` refers to. `Trust` made its brief waits for the provider
so, and in a busy program they lasted all of `patienceMs`. The timeout now has a listener, which keeps it.
And an answer had no bound in bytes. It now has Go's, 96 MiB.

**Test.** In `web/client/test/links.test.ts`, "an answer that stops halfway" hung without the fix until its limit of 60 s, and "an answer past the largest" failed.
So did "a frozen provider is waited for only briefly" in `light.test.ts`. The tester's script passes, for the read and for `send`.

**Cost.** One more stream for each answer, not measured. Alone, this fix would have brought [the thin link's stall](ts-thin-link-reader-stuck.md) to Node, so both came together.
