# Three tests took it for granted that a node answers within a second

**Found by.** A model that read the tests for races. They had not been seen to fail.

**Cause.** The tests were wrong. A supervisor's status has no report for a node that takes over a second to answer. Three tests of `cmd/harbor` read a field of the report without looking, so one slow answer would have ended the whole package in a panic.

**Fix.** They ask again until there is a report, and then demand the same of it as before.

**Test.** `TestASecondRotationBehindACutRaisesNoAlarmOverTheFirstKey`, `TestASupervisorRestartsWhatCrashesAndRemembersItsOrders` and `TestAValidatorThatLostItsSigningKeyGetsAnother`.
