# The TypeScript client fell behind a busy quick ledger

An independent tester (a model) found it. From 300 ms away it read 34 blocks a second, of 39 to 48.

**Cause.** It read pages of 16 blocks, and checked every certificate.

**Fix.** It checks a page's last certificate, and the other headers by their hashes. Pages double up to 128 blocks while they come quickly. A search that finds its transaction checks that block's certificate too, since the receipt carries it.

**Test.** "a page of blocks grows to 128 and costs one certificate", in `web/client/test/light.test.ts`.

**Cost.** None.
