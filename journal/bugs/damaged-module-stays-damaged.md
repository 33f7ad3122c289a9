# A running validator served a damaged module's file, and never fetched it again

Found by an independent tester (a model).

## How it showed

One bit of `modules/HASH.wasm` went bad. The ledger's node restarted and signed again, but the file stayed damaged, no log said so, and a new user's query failed at that host.

## The cause

The keeper never read a file again while its time of modification was unchanged. `GetModule` sent the file unchecked, and a confined node dropped the error when it met the damage.

## The fix

- The keeper hashes one kept module every 15 s, in turn. It logs one that is damaged, and fetches it again. That also covers old versions, which no node reads, so no message from a node is needed.
  The timer is new, since a bad sector causes no event.
- `GetModule` checks the hash first, and turns to the node's own copy if the shared one is damaged.
- A confined node logs damage that it meets.

## Tests

`TestTheKeeperComesRoundToEachFileAndForgetsADamagedOne` and `TestADamagedModuleIsNeverServed`.

## The cost

One more hash of the file for each download, and one every 15 s. A host with 100 modules takes up to 25 minutes to come round to a file.
