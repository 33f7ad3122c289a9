# A successor that was taking its queue said that its lease had run out

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A new successor refused a payment with "its lease ran out at ... with no update from the provider".

**Cause.** A successor that holds another's currency takes no transaction until it has taken its queue. It does so by ending its lease at its launch, and the refusal knew only one reason for a lease to end.

**Fix.** A lease that ends at the launch has a refusal of its own. The code is still `halted`. `harbor status` still gives that time as the lease's end.

**Test.** `TestASuccessorThatIsTakingItsQueueSaysSo` failed before the fix.
