# Four calls shut the operator out of `/metrics`

Found by an independent tester (a model), in the area of the web clients and the API.

**How it showed.** A stranger sent four scrapes and took none of the answers. All 18 of the operator's scrapes in 90 s got a 503, so every alert of that node had no data.

**Cause.** The library's `MaxRequestsInFlight` is a plain count, outside the budgets in which the host that holds most gives way.

**Fix.** Scrapes have eight places in the gate, as exports have two, and the library's count is gone. Compression is off, since a gzip writer takes more than the 256 KiB that such a place is charged.

**Test.** `TestScrapesThatNobodyTakesShutOutNoOtherCaller` in `internal/node/server`.

**Cost.** Scrapes travel uncompressed.
