# Behind nginx with its default settings, a batch sent its first rows for ever

Found by an independent tester (a model).

**How it showed.** A shared account paid 50,000 rows through nginx. After 200 s, under 5,000 were paid, and nginx had ended over 150 streams.

**Cause.** nginx ends a request's body at 1 MiB, and a whole stream is one body. The `Sender` wrote all that was queued at once, so each stream was cut before it had brought a receipt. The next carried the same transactions in the same order.

**Fix.** When a stream of over 256 KiB breaks having brought few receipts, the lane's next may carry only half as many transactions before its first receipt. Each receipt then makes room for two more, so a lane that broke for another reason soon runs at full speed.
This window replaces nothing, since nothing bounded a stream before. A fixed one would slow every sender, and would fit only one proxy's limit. Uploads of modules and first states are still cut by such a proxy.

**Test.** `TestASenderGetsPastAProxyThatEndsLongStreams` in `client`.

**Cost.** Behind such a proxy, each MiB costs a new stream and a block or two.
