# A node asked for a block from the leader that had withheld it

**Found by.** The developer (a model), when one more byte in each part changed the course of the random exam of seed 2381.

**How it showed.** A leader kept one part from a validator, and ignored three requests for it. The block became final without that validator, which then asked the same leader for the whole block. It was two blocks behind when the exam ended.

**Cause and fix.** The first request went to the nearest signer, or to whoever had brought the certificate. A leader that has twice been asked for a part in vain is now passed over.

**Test.** Seed 2381 of `TestRandomExamsPass`, unchanged.
