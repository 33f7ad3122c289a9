# `validator status --wait` chose what to wait out by an error's text

Known from earlier reading.

## How it showed

It was not seen in a run. The command waited if the first problem's message held `INCOMPATIBLE PEERS` anywhere. So that problem on one node hid a wrong key or clock on a later one until the wait ran out.

## The fix

The status sorts every problem into those that need the operator and those that may pass, reports the first kind first, and `--wait` asks it which it has.
One comparison of a prefix is left, where the supervisor reads a node's report. The API has no field for it, and a builder's older program would not fill one in.

## Tests

`TestOnlyAProblemThatMayPassIsWaitedOut`, which fails if the first problem is returned whatever its kind.

## The cost

None.
