# One answer of 90 KB ended any Node program that used the TypeScript client

Found by an independent tester (a model).

**How it showed.** A node answered `GetBlocks` with 47 million empty blocks, compressed. The program took 4 GB, and died out of heap.

**Cause.** The transport bounded an answer's bytes, and not what they decode to. Streams had no bound at all. [Go was mended earlier](answer-decodes-to-gigabytes.md), and TypeScript was missed.

**Fix.** `nodes/screen.ts` sees every body before the library does, with Go's limits: 2^20 values in an answer or a stream's message, and 64 KiB for an error or a stream's end. It differs from Go in two ways:

- The library decodes a known field by its schema, whatever type the tag gives. So a tag of the wrong type is refused, or it could hide values from the count.
- A single field that comes again is counted. It takes no room, but millions of them would freeze the program.

The search for the same mistake found proofs of state, where three bytes make an object, and only the root shows a forgery. A proof may now have 2^20 subtrees. Go checks a proof before it builds anything.

**Test.** `web/client/test/screen.test.ts`.

**Cost.** One more copy of each answer, and one pass over its tags. A faulty node can still cost a caller some seconds, with an answer just under the limits.
