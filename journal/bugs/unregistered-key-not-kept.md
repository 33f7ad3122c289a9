# The supervisor forgot the key of a validator that had yet to register

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** A newcomer had printed its record, and its key file was then lost. The key was not written back, and nothing said so. After the registration and a reboot, a provider of three stopped.

**Cause.** The supervisor keeps the published key and those newer than it. With no published key among them, that cut the list to nothing.

**Fix.** A node that holds no published key is treated like one with [a wrong key](prepared-key-not-kept.md): any of its keys may be published at any time, so all are kept.

**Test.** `TestAKeyIsWrittenBackBeforeItsValidatorRegisters`.
