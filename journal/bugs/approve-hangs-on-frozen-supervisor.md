# `consumer approve` waited for ever on a frozen supervisor

**Found by.** An independent tester (a model), while testing the operator's tools.

**How it showed.** With its supervisor stopped by a signal, `approve` printed nothing for 128 s, until it was ended.

**Cause.** It asks the supervisor whether the application is installed. The kernel takes the connection for a frozen process, and the question had no time limit.

**Fix.** It gives up after 30 s, and says that the supervisor did not answer. The supervisor may need 10 s for each of two programs. To judge by the command's own program instead was rejected, since that may not be the one which the nodes run.

**Test.** `TestACheckOfTheInstallationGivesUpOnAFrozenSupervisor` failed before.

**What is left.** Commands that address the supervisor itself, such as `validator status` and `hold`, still wait for it until they are interrupted.
