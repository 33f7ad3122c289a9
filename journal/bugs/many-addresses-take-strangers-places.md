# Hostile strangers can leave standbys and followers without links

**Found by.** The developer (a model), as the cost of [sharing a node's places](standby-validators-lock-out-followers.md). It has been shown on a node's roster, and not on real processes.

**How it shows.** Eight addresses that came first kept the older half of the 64 places for good, and could take each of the others again as it came free.

**What was mended.** The address with the most places gives one up at once to a newcomer whose address has two fewer. `TestHostileStrangersKeepNoMorePlacesThanOtherAddressesGet` tries 8, 20 and 40 hostile addresses.

**What is still open.** With 64 addresses, each holds one place, and an honest newcomer must race them for one whose 20 s are over. Nothing tells a follower from such a stranger. A validator on standby has a registered key,
for which places could be reserved. But a node knows only the keys of its set, and the supervisor passes on only the addresses of those who are or were in it. That was not built.
A validator that is seated needs no place, and then catches up.

**Test.** `TestAValidatorOnStandbyGetsAPlaceAmongStrangersFromManyAddresses` is expected to fail.
