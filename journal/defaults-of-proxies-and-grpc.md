# The API works with the defaults of haproxy and gRPC

## The problem

Harbor's own clients read messages of 96 MiB and ask for health with GET. Its tests used only those, so they missed two defaults of other people's tools.

- haproxy's `option httpchk /readyz` asks with OPTIONS. A node answered 405, so haproxy took every healthy node out of service.
- gRPC's libraries refuse a message over 4 MiB. A page ended with the block that took it past its limit, so two blocks that each fitted could make a page that did not.

## The decision

`/healthz` and `/readyz` take any method. For sizes, every call that returns a list was checked:

| Call | Before | Now |
| --- | --- | --- |
| `GetBlocks` | 4,707,835 bytes for two blocks | A block that would take the page past 4 MiB begins the next page |
| `GetHistory` | 4,714,066 bytes for the same two | The same |
| `Watch`, `Pipeline` | 4,269,303 bytes of receipts, for transactions of 16 payments in a block of 18,000 | A message that is too large is sent by halves |
| `StreamEvents`, `GetAncestors`, `GetLog`, `GetAttendance` | By their limits, about 1 MiB at most | Unchanged |
| `GetBlock` | By reading: 200 transactions of 16 KiB can pass it | Unchanged |
| `Submit` with `wait_ms` | By reading: 1,024 receipts of over 4 KiB each can pass it | Unchanged. It has one answer, and the caller chooses the batch |

Ending a page of `GetBlock` early was rejected. Its callers, the explorer among them, step `from_index` by the count that they asked for, and would skip transactions without an error.
Today they get a plain error, and a smaller `count` cures it.

Ending a page of blocks before it passes 2 MiB was rejected too. Every full page would read one block and throw it away. With the limit at 4 MiB, only a block of about 2 MiB or more is read twice.

## A wrong guess

The limit of 4,096 outcomes in a message looked certain to overflow, but the first test passed: the memory budget already held a message to 1,915 outcomes, or 4,010,788 bytes.
It took a larger block, with longer proofs, to pass the limit.

## Tests

`sizes_test.go` reads with gRPC's limit, and gave the three sizes above before the change. `TestNodeThatIsCatchingUpIsHealthyButNotReady` asks with three methods.
A real haproxy with `option httpchk /readyz` answered 503 in front of release 0.3.0, and 200 in front of this one.
