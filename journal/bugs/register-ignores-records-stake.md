# `validator register` staked 1,000,000 whatever the record said

**Found by.** An independent tester (a model), in the area `operators`.

**How it showed.** After `validator init --stake 5000`, the registration staked 1,000,000, and `validator record` printed that too.

**Cause.** Only the first record had the stake. Later commands put their own default in its place.

**Fix.** `init` keeps a stake other than the default in `validator.toml`, from which every record is made. `register` takes the record's, unless `--stake` is given.

**Test.** `TestAValidatorIsRegisteredWithTheStakeThatItWasMadeWith`.

**Cost.** One more setting. A home that release 0.4.0 made lacks it, so pass `--record` or `--stake` there.
