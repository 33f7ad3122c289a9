# TypeScript rejected a true receipt whose subject began with U+FEFF

Found by an independent tester (a model), in the area `surroundings`.

**How it showed.** `send` left one honest node after another until the expiry, for a lot whose name came from the first cell of a spreadsheet.

**Cause.** `@bufbuild/protobuf` decodes strings with a default `TextDecoder`, which drops a leading mark, so the result hashed three bytes short.

**Fix.** `connect` sets the library's decoder to keep it, which mends the explorer's memos too. A reader for one transport, as the report suggested, is not possible: version 2.13 builds its own.

**Tests.** `web/client/test/failover.test.ts`: "a string keeps its byte-order mark".

**Cost.** The setting is global, so other users of that library in the same program keep their marks too.
