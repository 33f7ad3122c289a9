# Handshakes from over 4,096 addresses outrun the throttle

Known from reading since [the throttle](charging-links.md) was written, and still open. It has not been run on real processes.

**How it shows.** A node remembers, for 2 s, each address whose handshake brought no known peer, and makes those take turns. The record holds 4,096 entries. Further addresses go unthrottled,
bounded only by the 512 handshakes in flight. The same record holds the peers that are shunned, so meanwhile no new one is.

**What was considered.** A larger record only raises the number. Throttling every address once it is full would put validators that reconnect in one queue with the flood, at 50 a second.
Sparing the validators' published addresses would help, but not those that dial out from another. None of these was built.

**Test.** `TestEverySourceOfAHandshakeFloodBecomesASuspect` is expected to fail.
