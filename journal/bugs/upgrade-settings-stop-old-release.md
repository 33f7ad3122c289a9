# The settings that the upgrade asked for kept 0.3.0 from restarting

**Found by.** An independent tester (a model), on release 0.4.0.

**How it showed.** The manual had an operator with a native program add `unconfined` or `confined_reads` before the upgrade. The running supervisor of 0.3.0 then refused every `validator restart`, and did not start after a reboot.

**Cause.** That release refuses a setting that it does not know, and reads the file again at each restart.

**Fix.** Release 0.3.0 cannot be mended, so the steps changed. Such an operator stops the validator, installs, adds the setting and starts it, and goes back likewise.

**Test.** None in the project, since it takes the old release. The tester's script, changed to the new steps, took a validator up and back on real processes.

**Cost.** That validator's nodes stop together, for a few seconds.
