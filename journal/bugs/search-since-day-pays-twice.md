# East of Greenwich, `--search-since` began after the payments

Found by an independent tester (a model).

**How it showed.** At UTC+9, a file was made and paid before 09:00. After a restore, the same command with that day as `--search-since` paid it again.

**Cause.** A day was read as midnight UTC.

**Fix.** For this flag, a day begins 14 hours earlier, as it does in the earliest zone. A time with its zone is taken as given, even one in the future.

**Test.** `TestASearchFromADayCoversThatDayInEveryZone` in `cli`.

**Cost.** Up to 14 more hours of blocks are read. If those are gone, the payer must give a time.
