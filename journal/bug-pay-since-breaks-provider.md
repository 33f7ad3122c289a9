# `payments.Pay.Since(2)` took `pay` away from the provider

Found by an independent tester (a model), in the area of funds and builders' applications.

**How it showed.** A builder added payments in version 2 of an application, as the manual says. Every node of the provider that ran
the builder's program then exited with `version 1 of staking has no operation "pay"`.

**Cause.** `Operation.Since` wrote to its receiver, and `payments.Pay` is one pointer that four applications list. `Vital`, `FreeingFunds`,
`SinceRules`, `Touching` and `Spending` did the same. The methods were written for `NewOperation(...).Since(2)`, where nobody else has the pointer.

**Fix.** All six take their receiver by value and return the copy. `With` uses only the kind, so the original still builds the copy's transactions.

Copying only when the caller is in another package than the declaration would have kept `func init() { Op.Vital() }` working. It was not built: what
a method does would then depend on who calls it, and two applications in one package would still share marks.

**Test.** `TestMarkingAnOperationLeavesItAsItWasForOtherApplications` in `app`.

**Cost.** A program that calls a mark and drops the result now loses that mark, with no error. The manual never showed that form. The changelog has the step.
