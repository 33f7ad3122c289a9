# ICS-28, what Interchain Security dropped, and where Harbor differs

Harbor must keep stake liable until every consumer is done with it, and charge an offence on a
consumer to the stake that stood behind it. ICS-28 specifies both. Its one large implementation,
Interchain Security, later gave up both. This entry says how they worked, why they went, and why
Harbor keeps them in another form. The sources are listed at the end.

## How ICS-28 gates unbonding

Each validator set change (VSC) has an id and goes to every consumer in a packet. The staking module
tells the provider's module of each unbonding as it starts, and the unbonding is filed under that
block's VSC. When a VSC has matured on a consumer, the consumer answers with a packet for that id.
An unbonding completes once the provider's own period has passed and every consumer has answered
for its VSC [1].

The implementation therefore stored, for each unbonding, the consumers still awaited; an index the
other way; and the time at which each VSC was sent. A consumer that stayed silent for five weeks was
removed, and the stake freed [2].

## How it maps an infraction's height

There are two tables [1].

| Where | Table | Rule |
| --- | --- | --- |
| Consumer | `HtoVSC` | The height *after* the current one maps to the newest VSC received; 0 if there was none |
| Provider | `VSCtoH` | A VSC maps to the height *after* the block that made it; 0 maps to the height at which that consumer's channel opened |

A consumer that sees evidence sends a slash request holding `HtoVSC[height]`, and the provider slashes
at `VSCtoH` of that. The request holds no proof. The provider believes the consumer.

## What was dropped

| What | Why | What replaced it |
| --- | --- | --- |
| Acting on slash requests at once | A malicious consumer program could jail the honest validators together and hand the provider to others | A meter on the power jailed in a period. In its first form, a full queue halted the provider [3] |
| The height mapping | It lives in the consumer's state, which is no longer trusted. A set's hash cannot stand in for it, since the same set can recur at other heights [4] | The provider verifies the votes itself but does not know the height. The proposal slashes every open undelegation and redelegation, and evidence never expires [5] |
| A packet for every change | Too much work for relayers | One packet an epoch, by default an hour [6] |
| Maturity packets and paused unbonding | The timeout frees the stake in the end, so an attacker need only wait, and the safety is false; and the feature was complex [2] | Nothing. The provider's side went first, and the consumer's in v6.4.0 [7] |

The record that removed maturity also notes an earlier proposal, not accepted, to halt a consumer
whose packets stop [2].

## Where Harbor differs

**One number instead of a list for each unbonding.** A consumer's header says up to which provider
height it has matured. The provider's horizon is the least of those, and of its own period. An
unbonding stores only its height. Acknowledgements may be skipped or repeated, since only the
newest matters, and the cost of a withdrawal does not depend on the number of consumers.

**The height is in the signed header.** Each consumer header names P, the provider block whose stake
made its signers. So there is no table and no rule of plus one. The objection in [4] and [5] was that
the consumer could lie. Here the provider checks the header's certificate against its own record of
the set after P, and reads the stake from its own history. A lie about P needs a quorum of that set.
A recurring set is no trouble, because the header names the height and not just the hash.

**The lease answers the attacker who waits.** The argument against maturity was that a removed consumer
can go on making blocks with stake that has been freed. A Harbor consumer takes no transaction once
its P is older than `trust_period`, and cannot get a newer P without also applying its notice of
retirement, which is in the same log. The provider holds the stake until that lease and a further
`maturity_period` have run out. So no valid block with a transaction is backed by freed stake. This
is the halting proposal that Interchain Security turned down, and its price is the same: a consumer
stops when the provider or all relays do. It does not help a client that trusts a set long gone;
see [the promises](../docs/promises.md).

**No epochs.** All consumers share one log, a block appends at most one update, and a packet carries any
number of them under one certificate. Relays are kept cheap by being [lazy](lazy-relays.md) instead, so a
stake change is in force within blocks.

**No meter.** Double-sign evidence proves itself, so a consumer cannot frame anyone. A downtime report
cannot prove itself, but it comes from Harbor's own code, which an application cannot reach, under the
certificate of the same validators who run the provider. That rests on operators installing an honest
program: a builder's application is compiled into it, and is confined by an interface, not a sandbox.

**Evidence before acknowledgement, by construction.** The meter needed a queue for each consumer to keep
a maturity packet behind the slash requests sent before it [3]. In Harbor one header holds both the
acknowledgement and the end of the outbox, so the provider cannot take one without the other.

## Sources

1. cosmos/ibc, `spec/app/ics-028-cross-chain-validation/overview_and_basic_concepts.md` at `da9a576`:
   "Completion of Unbonding Operations" and "Consumer Initiated Slashing".
2. cosmos/interchain-security, `docs/docs/adrs/adr-018-remove-vscmatured.md` at `7a29c15`.
3. The same folder, `adr-002-throttle.md` at `bdfb40b`.
4. `adr-005-cryptographic-equivocation-verification.md` at `8282a1f`, an early draft.
5. `adr-013-equivocation-slashing.md` at `65141e4`, its first draft.
6. `adr-014-epochs.md` at `f08ed68`.
7. That repository's changelog entry for pull request 2098, and its release notes for v6.4.0.
