# No issued currency could reach a consumer that was launched under 0.3.0

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** After the upgrade, `asset allow` timed out with `destination_cannot_freeze`, and every transfer came back.

**Cause.** The provider awaits a proof of that ledger's rules. A node included it only if asked, and the request in the API has no field to ask with. The simulator and the tests hand the whole `Place` over directly, which hid it.

**Fix.** A node always proves its rules in transfers for the provider. That needs no new field, so relays of 0.4.0 carry it too.

**Test.** `TestTransfersForTheProviderProveTheirSendersRules`, through the API.

**Cost.** One more path in each such proof.
