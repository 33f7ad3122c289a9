# The witness failed a sound network on which a validator had left or registered

Found by an independent tester (a model), in the area of the operator's tools.

**How it showed.** After `validator leave` or `validator register`, `witness watch` said that the validator "lacks the seat that its stake earns".

**Cause.** The witness's book of stake knew neither operation. It took a newcomer for a standby of the genesis.

**Fix.** It books both from the signed transactions. A registration bonds and spends exactly its stake, from its block on. A validator that has left must have no seat, and
answers must show it as `left`, and no other. So the witness checks more than it did.

**Tests.** `TestValidatorsMayRegisterAndLeaveAndTheSetMustFollow`, which also doctors the set both ways, and `TestARegistrationSpendsItsStake`.

**Cost.** None.
