# TypeScript read three parts of a profile differently from Go

Independent testers (models) found them by reading the client.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A provider at `https://host:443` or `http://host:80` gave no consumer's node | `URL` drops a scheme's default port | `shiftPort` reads the port as it was written |
| A provider's URL with a path gave consumers' URLs without it | Only the origin was kept | The path is kept, as in Go |
| `client.profile` lost each ledger's `currency`, which `harbor` needs to sign without a node | The entries were rebuilt from the fields that TypeScript uses | It is kept while the name means the same ledger |

**Test.** "a port that is the scheme's default" and "keeps the provider's path", in `web/client/test/addresses.test.ts`, and "a stored profile keeps the currencies", in `light.test.ts`. All failed without the fix. **Cost.** None.
