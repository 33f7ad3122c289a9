# A test demanded attendance that the rules do not aim at

`TestQuickBlocksDoNotOutrunAFarOrSlowValidator` let a validator settle for 24 turns, and demanded three of the next 24. With [less padding](bugs/restart-padding-bans-validator.md), one case attended five and then two.

That is as designed. A validator [asks for a wait](waiting-for-attendance.md) only once its arrears reach an eighth of the window, and one that has attended well has none. With the old padding and 10 ms more distance, one span of 24 had a single turn.
To let leaders wait after one missed block, and not seven, did not mend it.

The test was first loosened by one turn. An independent tester (a model) found that it then still passed by luck. Only the validator that is both far and slow is concerned. The tester ran 15 variants, 14 of them that case with up to 20 ms more distance:

| Code | Attended of 96 turns: mean, least | Fail the old bound | Fail the loosened one | Worst arrears |
| --- | --- | --- | --- | --- |
| Before the change of padding | 10.8, 10 | 5 of 15 | 5 of 15 | 27 |
| After it | 10.9, 10 | 3 of 15 | 2 of 15 | 26 |
| Broken on purpose: a wait in every 12th turn | 7, 6 | 2 of 2 | 2 of 2 | 44 and 48 |

So the test was replaced as that tester prescribed, with the same cases, faults and seed. The other four cases have their old bound again. All five run for 96 turns from the restart, and must attend 10.
Their arrears, which grow by 1 for a missed turn and fall by 7 for an attended one, may never exceed 28. That also checks the first 24 turns, which the old test did not.
