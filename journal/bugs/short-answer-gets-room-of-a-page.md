# One answer of a faulty node can cost its caller a few hundred MiB

**Open.** It is what remains of [an answer that took 7 GiB](answer-decodes-to-gigabytes.md), which an independent tester (a model) found.

**How it shows.** A faulty node answers `Submit`, `Simulate` or `GetMilestone` with 32 MiB of an unknown field, and the client reads it all. The limit is 96 MiB.

**Cause.** Eight methods have a limit of 512 KiB. All others have that of a page of blocks, in both clients.

**Not tried.** A limit for each method. That of a receipt or a preview must follow from the largest result that any ledger's terms allow, and one that is too low would hide an honest answer for good.
It would not end the bug either: an honest page of blocks can be that large, so a faulty node could still answer a request for one in this way.

**Test.** `TestNoAnswerButAPageIsGivenTheRoomOfAPage` in `api` is expected to fail.
