# One slow transaction undid a native handler's set-up, and honest calls were refused for a minute

Found by an independent tester (a model), in [the fix for set-ups](lazy-table-refused-for-ever.md). Release 0.4.0 tried no transaction, and so refused none.

**How it showed.** A handler has a one-time set-up of 1.5 s, which has ended. Any account sends a transaction that takes too long, and pays no fee, since it is refused. For a minute the node then refused every call that needed the set-up, as one that does not end.

**Cause.** The slow transaction took the only child that was set up into its overtime. The next child was cold, and got no overtime while another had one.

**Fix.** A second overtime may begin once the first has lasted 3 s. The older keeps its whole minute. After its own 3 s the younger yields to another sender's, so a few runaways cannot hold both places.
When the older finishes, the younger is ended. Otherwise two children with different set-ups could replace each other for ever.

| Considered, and not built | Why not |
| --- | --- |
| One overtime for each kind of operation | The slow transaction can be of the same kind, with a larger argument |
| A short overtime for a child that is already warm | An application with two long set-ups would never have both |
| One overtime for each sender | Accounts are cheap, and each overtime takes a core |

**Test.** `TestRunawaysLeaveRoomForTheSetUpThatTheyUndo` fails with the old rule. On real processes, all 23 honest calls of the tester's script succeed.

**Cost.** Runaways can keep two of a node's cores busy for a minute, where it was one, and a node has one more child.

**Limits.** Each runaway still makes the node repeat the set-up, so a steady stream of them keeps delaying honest calls. During a runaway's minute, a set-up of over 4 s can be cut short each time if several senders need it.
A sender whose own late transaction holds the second place is refused until that ends. A set-up in `init` has none of these limits.
