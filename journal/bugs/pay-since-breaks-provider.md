# `payments.Pay.Since(2)` took `pay` away from the provider

Found by an independent tester (a model), in the area of funds and builders' applications.

**How it showed.** A builder added payments in version 2 of an application, as the manual says. Every node of the provider that ran
the builder's program then exited with `version 1 of staking has no operation "pay"`.

**Cause.** `Operation.Since` wrote to its receiver, and `payments.Pay` is one pointer that four applications list. `Vital`, `FreeingFunds`,
`SinceRules`, `Touching` and `Spending` did the same. The methods were written for `NewOperation(...).Since(2)`, where nobody else has the pointer.

**Fix.** A mark changes an operation only when the package that declared it calls it. Anywhere else it returns a changed copy. `With` uses only the kind, so the original still builds the copy's transactions.
The first version always copied, which [broke other programs](dropped-mark-stops-upgrade.md).

**Test.** `TestMarkingAnotherPackagesOperationLeavesItAsItWas` in `app`.

**Cost.** A program that marks another package's operation and drops the result now loses that mark. The changelog has the step. Two applications in one package still share marks, and the manual asks for a package each.
