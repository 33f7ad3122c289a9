# With the first name server silent, no node could dial and no command reached a node

Found by an independent tester (a model), in the area of surroundings.

## How it showed

A restarted validator had no peer after 75 s, and `harbor balance` failed, while `curl` reached every node by name in 5 s.

## The cause

A dialer's timeout covers the lookup. It was 1.5 s for peers and 5 s for the API, and the resolver asks the second server after 5 s. Each try began again at the first.

## The fix

`sockopt.Dial` gives the lookup 20 s of its own, and then each address the time to connect. Addresses are tried 250 ms apart, with the two families in turn, so a name's second address is now reached too.
Raising the one timeout would have been shorter, but the 1.5 s is what finds a returning region within a second.

A transfer of a file gives each node as little as 1.8 s to answer. A silent one now gets a second turn after three others, by when its dial has finished.

## Tests

`TestNeitherASlowLookupNorASilentAddressUsesUpTheTimeToConnect` fails with the plain dialer. `TestATransferWaitsOutASlowLookupOfEveryName` fails without the second turn.

## The cost

Nothing is cached, so each new connection waits 5 s while the server is silent.
A transfer takes twice as long to give up when every node is frozen.
