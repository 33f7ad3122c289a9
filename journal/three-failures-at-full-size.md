# The brief's three failures at 1,950 nodes

## The question

Do the promises and the pace hold through an update storm, a stalled consumer and a flood of evidence, with 13 ledgers at 2,000 tx/s?
[One machine](release-at-full-size.md#in-their-place-on-one-machine) has shown the promises among 150 validators, but at a tenth of that load, and it was overfull. The full load takes about 230 busy cores,
and the floods grow with the number of validators and relays. So the smallest run that answers has 150 machines of four cores, and three for the load.

`scripts/three-failures.sh` plays all three on one network, one after another. It was rehearsed with five validators on one machine.
