# A validator that trickled a first state kept another from starting any node

Found by an independent tester (a model), in the area of operators.

## How it showed

A validator with a stake of 1 served a first state at a byte every few seconds. A new host that happened to ask it started no node and no controls, and logged nothing.

## The cause

Any part of a file, however small, earned another minute. The supervisor also fetched every missing first state before it started anything.

## The fix

Bytes earn time at a rate, and a transfer ends once it is a minute behind. The rate starts at 1 MiB a second. Each node that moves at least a whole part and still falls short halves it,
down to 4 KiB a second, and gets another turn later. All fetches and uploads of files share this rule.

The supervisor waits three seconds for missing files, and then starts everything while the fetch goes on. That timer is new. Without it, every join would begin with a crash and an error in the log.

| Option | Why not |
| --- | --- |
| Count only whole parts as progress | One part a minute holds a fetch for 11 days before the 4 GiB limit ends it |
| One fixed least rate | A high one shuts out a thin link. At 64 KiB a second, a liar still gets 18 hours |
| Race two nodes | It needs twice the disk and halves a thin link. It is the only cure for what is left below |

## Tests

`TestAFirstStateThatDoesNotComeHoldsBackNoOtherNode` failed without the fix. `TestATransferMovesOnFromNodesThatTrickle`, in simulated time, fails if each part earns a whole minute.
`TestATransferStillEndsOverAThinLink` guards the other side.

## The cost

A thin link loses a minute or more for each halving, at most eight times. A file is verified only at its end, so a node that sends rubbish at the full rate still holds a fetch
until the size limit: 68 minutes for 4 GiB, and twice that for each slow node before it. Only that file's node, and those of other missing files, wait for it.
[Racing nodes](false-first-state-delays-start.md) has since ended that.
