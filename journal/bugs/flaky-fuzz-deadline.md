# The fuzzing of the vector code could fail as its time ran out

**Found by.** A model that read CI's steps for races. It had not failed in CI.

**How it showed.** With `-fuzztime 1s` on four busy cores, 3 of 150 runs of `FuzzAgainstTheLibrary` failed with only `context deadline exceeded`, and no failing input. CI fuzzes twice, and each run ends in the same way, however long it was.

**Cause.** A race in the fuzzer of Go 1.26.8. The time limit ends one context, and a moment later the workers' context, which derives from it. The coordinator wakes on the first, and takes its error for a normal end only if the second already has it too.

**Fix.** `make vector` fuzzes a million inputs in each package, which sets no time limit. Six earlier runs of 15 s on 32 cores had tried between 0.40 and 1.06 million.

**Test.** None in the project, since the fault is Go's. With a count in place of the time, 100 of 100 short runs passed.

**Cost.** A small machine now does as much fuzzing as a large one, and so takes minutes for it.
