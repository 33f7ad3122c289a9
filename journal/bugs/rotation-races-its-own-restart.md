# `rotate-key` with a remote signer could fail on its own node's restart

**Found by.** A developer (a model), when a new test failed one run of four.

**How it showed.** On a network of one validator, `rotate-key` ended with "connection refused". A second run worked, and reused the key.

**Cause.** A new key makes the signer end every shift, and a node restarts for each change of shift. The command went straight on to send the rotation, and the only node was down just then. With a local signer it waits for the restart.

**Fix.** The command waits until a host signs in a new shift on the provider. It reuses the client's patience as the bound, and does not wait if nobody was signing.

**Cost.** The command takes about a second longer.

**Test.** `TestALedgerOnAHostOfItsOwnIsLaunchedRelayedAndClosed` rotates such a key. It then passed 20 of 20 on a busy machine.
