# A report of downtime changed nothing once the validator had left jail

**Found** by an independent tester (a model), in the area `known`: the manual admitted it, beside its promise that the order of evidence does not matter.

**How it showed.** With `downtime_outcome = jail`, a validator was down on two consumers, and one relay was late. The operator unjailed before the second report came, and Alice, who had
backed only that infraction, lost 0 of 200,000. In the other order she lost 20,000.

**Cause.** `Unjail` cleared the validator's pointer to its penalty, and the provider dropped every window that began before the unjailing, so that one outage would not jail twice.

**Fix** (rules 4, `penalty/terms.go`). An unjailing records the term that it ends, with its penalty. A window that lies within a past term raises that penalty and jails nobody. That holds also
while a later outage has a penalty of its own, and after further unjailings. New stake is refused while such a sweep is part way, as for any other, so nobody can lengthen it.

Refusing the unjailing until every consumer had reported would have let one slow consumer keep a validator in jail.

**Left as it was.** A window that spans an unjailing counts for neither term. It is the old outage's paused window, finished by the first blocks after the return, and a new window opens at the next miss.
That guess was wrong, and [an unjailing now drops the window](relapse-after-jail-spares-leavers.md).
An unjailing under rules 3 left no record, so its penalty stays closed.

**Tests.** `TestAReportThatComesAfterTheUnjailingRaisesThePenaltyAndJailsNobody` and `TestALateReportRaisesThePenaltyOfItsOwnOutageAndNotThatOfALaterOne`. Both fail on the code before the fix. The cross-chain model and the audit
keep a penalty for each term, and demand the raise.

**Cost.** One small record for each unjailing.
