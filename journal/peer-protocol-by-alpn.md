# Peers agree on a protocol, apart from the rules

**The problem.** In 0.3.0 a peer's `Status.Rules` doubled as the list of messages that it understands. So a new message needed a new version of the ledger's rules, and each place that
sent one needed a guard. A missing guard is costly: 0.3.0 takes an unknown kind of message for a forgery, drops the link, and shuns the sender's key.

| Option | Why not, or why |
| --- | --- |
| Raise the link's version byte | 0.3.0 refuses any other, so all validators would have to restart at one moment |
| Add a field to the hello or to `Status` | 0.3.0 takes trailing bytes for garbage |
| Keep using `Status.Rules` | It is unknown until the first status, and ties messages to rules |
| **ALPN in the TLS handshake** | It adds no round trip. A Go peer that names no protocol ignores the other side's list, as client and as server, so 0.3.0 links as before |

**What was built.** This release offers `harbor/5`. A handshake without a protocol means protocol 4. Such a link hands each outgoing message to `wire.ForProtocol4`, which withholds every kind past the
first 27. It finds the kind without decoding, since each absent field of a message is one zero byte. So no sender needs a guard. The engine needs a peer's protocol only to avoid waiting for an answer that cannot come.

A frozen copy of 0.3.0's encodings of those 27 kinds is compared with what passes the adapter. To stop serving 0.3.0, delete `wire/protocol4.go` and its test, the hook in `link.send`, and refuse a handshake that names no protocol.

**Checked** on four validators' processes, two of 0.3.0 and two of this change. Every node had three peers and signed, on both ledgers.
