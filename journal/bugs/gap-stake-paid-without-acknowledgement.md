# By default, a long enough fault released stake that a consumer never acknowledged

Known from comparing the promises with the code.

## How it showed

With only the relays down, a validator double-signed on Quill and undelegated. Quill was given notice and retired by the clock, the offender was paid all its
1,000,000, and the evidence never counted. That took 21 days on a real network's defaults and about 32 minutes on a devnet's. Nobody decided anything.

## The cause

`retire_after` defaulted to 9 days, or 30 minutes. Harbor promises that withdrawals may be delayed and are never released early, and also that one slow
consumer must not freeze everyone. For a ledger that is silent for ever only one of the two can hold without a decision, and the default chose the wrong one.

## The fix

`retire_after` is `never` on real networks and devnets. Validators remove a dead consumer by vote. The timeout stays as a setting, and the tests of it name a value.

A vote that nobody thinks of is no remedy. The alert that existed fired only once withdrawals were due, six days too late for a vote to spare them. So the provider's record of a
consumer now has `vote_by`, which is set while its acknowledgement is late. The supervisor's log, two alerts, `stake show` and `consumer show` all go by it. It needs no new
read of the state, so a new client works it out from an old node's proof.

| When to call a consumer late | Verdict |
| --- | --- |
| Once withdrawals wait for it | 16 days after it stops. The vote was due on day 10 |
| After `trust_period` | A network may set that as high as `unbonding_period` |
| After the lag that pacing can cause, and an hour more | Chosen: 88 minutes on a real network, and 25 s on a devnet. It counts in blocks too, so an outage of the provider accuses nobody |

## Tests

`TestByDefaultNoFaultAloneReleasesStake` fails with either old default. `TestAVoteByTheTimeThatIsNamedDelaysNoWithdrawal` votes at the last moment, and the horizon passes on the very block.
`TestValidatorsAreToldToVoteOutADeadConsumerWhichFreesWithdrawalsAndSparesNoOffender` runs real processes: Quill stops with evidence in its outbox, the log and the commands name
the vote, the evidence arrives after the vote, and the offender is paid 950,000 once Quill is retired.

## The cost

- A dead consumer holds every withdrawal of the network until over two thirds of the power votes. Validators with a third can hold them for ever by not voting, though they could as well stop the provider.
- On a real network's defaults a vote within 10 days of the consumer's last block delays nothing. That is 15 days from the first block that it did not acknowledge. Each day later delays withdrawals by up to a day.
- On a devnet's defaults no vote is in time, since the 92 s of a retirement and the 30 s of maturity exceed the two minutes of unbonding.
- `stake show` names no latest time while a running consumer has yet to acknowledge, which is the first five days of every withdrawal.
- The provider's history above the horizon grows while the horizon stands.
- The provider cannot see that a late consumer runs again until it acknowledges, so the warning can outlast the fault by `maturity_period`. Its wording says so.
- Networks that exist keep their timeout until they vote for `retire_after=never`.
