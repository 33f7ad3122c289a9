# One mistyped address stopped the TypeScript client from opening any consumer

Found by an independent tester (a model), who was breaking the fixes for retirement, votes and keys.

**How it showed.** A validator published the API address `127.0.0.256:PORT`, profiles took it up, and `client.ledger` threw `Invalid URL` despite three good nodes.

**Cause.** Go takes that for a host name. JavaScript's `URL` refuses it, and `shiftPort` let the error escape.

**Fix.** `shiftPort` gives no address for what it cannot parse, so the client asks the other nodes. The provider still accepts such a host:
a refusal would not help with addresses already published, and would have to copy every rule of another language's parser.

**Test.** `web/client/test/addresses.test.ts`, which failed without the fix. **Cost.** None.
