# A small validator 300 ms from the quorum was slashed and banned

**Found** by an independent tester (a model), in the area `stake`.

**How it showed.** With blocks of 250 ms and no fault, it attended 4 of 190 blocks while its status said `signing`, and was banned after one window. At the default interval a round trip of 1 s did the same.

**Cause.** A leader waited for a long-absent validator for 200 ms from when the parent was final. With a close quorum that ends before a commit from farther away can come, and from an interval of 300 ms on it ends before the leader would
open its block anyway. The exams hid this, since their quorum itself spans regions. The validator's own turns did not help, because it is passed over after 16 blocks.

**Fix** (rules 4, `internal/engine/attendance.go`). It asks, and every eighth leader waits up to a second past the due time. Beyond that its status says `TOO LATE TO ATTEND`.
[Waiting for attendance](../waiting-for-attendance.md) has the options and the cost.

**Tests.** `TestAValidatorThatKeepsUpAttendsThoughItsCommitsAreLate` and `TestAValidatorThatIsTooFarToAttendIsWarnedAndThenPunished`.

**Cost.** One block in eight is late by what such a validator needs, and by a second at most. There is one new peer message.
