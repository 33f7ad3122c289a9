# One peer protocol

**The problem.** Release 0.5.0 spoke to peers of 0.3 and 0.4. That took an adapter on each link, two dead kinds of message, a second kind of answer to a roll call,
and seven branches in the engine that asked which release a peer ran. Every change to how blocks travel would have had to keep the old way beside the new.

| Option | Why not, or why |
| --- | --- |
| Speak both 5 and 6, so that validators can upgrade one at a time | A shard's form changes, and a helper passes one shard to all. A leader would have to cut each part twice |
| **Speak only 6** | A network moves by `harbor validator restart --at`, which it already could |

**What was built.** The link's version byte was 4, and the protocol in [the TLS handshake](peer-protocol-by-alpn.md) 5. They are now one number, 6. So the supervisor of 0.5.0, which compares
that byte, refuses a plain `validator restart` to this release. A peer of 0.4 or 0.5 fails the handshake, and an earlier one the first byte. Both ends then log that the other has another version,
and a node's status names the address once the missing power matters. A test meets each of those cases.

Stored data and old blocks are untouched. A ledger that is still on old rules works as before, but its skips now go to collectors.

**Deleted with the code:** five tests of the adapter and of what 0.3 would send or misread. The test of a ledger whose blocks take no nonces stays, and now also proves a stop.
