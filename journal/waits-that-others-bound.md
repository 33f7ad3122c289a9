# Two waits that have no timer of their own

A review found two waits without a bound. We kept both, by reading, since a timer could only make things worse.

| Wait | What ends it | With a timer |
| --- | --- | --- |
| A node's call to its signer, in `signerconn.exchange`, while the supervisor is frozen | The supervisor's thaw or death, or the node's `Close`. At most eight calls are on the connection, and votes that are overtaken are dropped. A standby takes over meanwhile, since beats pass the same way | The node would end, and only the frozen supervisor could start it again. It would stop serving, and a machine that was frozen whole would restart its nodes as it woke |
| `Node.end`, for a flush that hangs at a change of shift | The disk. Beats go on meanwhile and say that the host is of no use, so the shift goes to another | The next node would share the files with a write that is still under way. No process can interrupt a flush, not even by exiting |
