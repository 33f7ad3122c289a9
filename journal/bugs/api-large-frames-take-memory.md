# Each HTTP/2 connection kept its largest frame

Found by an independent tester (a model), in the area of the web clients and the API.

**How it showed.** A caller allowed frames of 4 MiB, read one page of blocks on each of 564 connections, and left them idle. The node held 1,502 MiB.

**Cause.** An answer reached net/http in one write. That makes frames as large as the client allows, and copies each into a buffer that stays with the connection. The server bounded only the frames that it reads.

**Fix.** The gate's writer hands over 16 KiB at a time, for every path.

**Test.** `TestACallerCannotAskForLargeFrames` in `internal/node/server`. Without the fix it sees a frame of 145,284 bytes.

**Cost.** Harbor's own clients already took frames of 16 KiB. A large answer now takes one hand-over to the connection's goroutine for each.
