# If the validator was down when Prometheus started, no alert fired

Found by an independent tester (a model), in the area of surroundings.

## How it showed

After a reboot in which only Prometheus came back, it had no target and no alert, and the dashboard counted no node as down.

## The cause

The only list of targets came from the provider's node, and Prometheus keeps it in memory alone. Five panels showed no data as zero.

## The fix

A second job, `harbor-base`, names the provider's node outright and keeps only `up`. `HarborNodeDown` reads it too, and `HarborNotWatched` pages if that node answers and the list is missing.
The panels show zero only where there is a target.

`absent(up)` was tried and dropped: it misses one validator among several, and a restarted Prometheus may see its old series for five minutes. A static target in the same job would lack the
validator's label, and so count every metric twice.

## Tests

`TestAValidatorThatIsDownWhenPrometheusStartsPages` failed without the fix. It runs `deploy/alerts_reboot_test.yml` where `promtool` is installed.

## The cost

Operators must copy the three files again, and give each address twice. The provider's node is scraped twice.
