# An error quoted a whole request, and each connection kept 5 MiB

Found by an independent tester (a model), in the area of the web clients and the API.

**How it showed.** One caller with no key sent a JSON field whose name was a million `%` on each of 292 connections. The node went from 27 to 1,505 MiB in 8 s, and stayed there.

**Cause.** protojson quotes an unknown field whole. gRPC puts the error in a trailer, three times as long, and HTTP/2's buffers for headers never shrink. Answers were paid for, and errors were not.

**Fix.** An error's text is cut to 1 KiB, in the JSON codec and once more for all handlers. That alone left two smaller echoes, which come from libraries before any handler runs: Connect quotes an unknown
`Grpc-Encoding`, and the router's redirect quotes the path. Each can be 16 KiB before it is escaped, on a connection that is charged 48 KiB. So the gate also cuts every header and trailer of an answer.

**Test.** `TestNoErrorQuotesMuchOfARequest` in `internal/node/server`. Without the fix its first answer has 1,048,774 bytes.

**Cost.** Two walks of an answer's few headers in each call.
