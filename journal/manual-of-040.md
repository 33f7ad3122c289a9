# Release 0.4.0, used from its archive and its manual

A model that had not read the code unpacked the Linux archive, and typed the commands of each new feature: as the manual writes them, with `--json`,
with slips, and past their limits. It found no loss. All nodes shared two AMD EPYC cores of a busy machine, so the times here are only upper bounds.

## What was followed

| Part | Result |
| --- | --- |
| The stablecoin example, and an issuer's commands | As written. A freeze held against `pay --asset`, `transfer send` and `sponsor add` |
| Officers in three homes | A payment and a delegation went through proposals. Two different pairs signed one file, and it paid once |
| The wallet, in Chromium with a virtual passkey | It bought, kept to its budget and its operation, and began a new session after a reload |
| The auction as a module | The launch took 28 s, and the upgrade 37 s from its proposal, with four validators compiling. `app verify` told the versions apart |
| `--block-gap`, `--accounts`, `--since` and `--until` | As written. A layout of 4 million accounts and one validator made 14.2 blocks a second |
| The upgrade of four validators from 0.3.0 | As written, going back included. The fourth stopped and said why, and an old receipt still verified |
| A remote signer, `--only`, `--except` and a rotation, on that network | As written. An unknown host and a ledger that was not allowed were refused and logged |
| `harbor-lab scenario failover`, once | Every bound held through 210 faults, and the audit passed on 558,551 receipts. A standby signed after 2.7 to 4.6 s. The other 19,423 transactions were never saved, and got no receipt |
| The alerts, with Prometheus 2.42 | `promtool` passed the 38 rules and their tests |
| The 55 metrics of the alerts and the dashboard | A devnet served 52. The signer's checkpoint appears only on a real network, and two appear only while a consumer is late, which was not tried |
| The dashboard's 23 queries | All ran. 22 had data, and the last counts refusals, of which there were none |
| Both units, with `systemd-analyze verify` of systemd 252 | One warning, below |
| A batch in 60 forms, a signed file in 27, a receipt in 33 and a key in 10 | Each gave the same result or was refused |

Not tried: 100 million accounts, the units under a running systemd, Grafana itself, a real passkey, and a proxy.

## What was mended

| Found | Now |
| --- | --- |
| A confined follower said that it did not hold its ledger's module, so a fresh home could not query through it. The test had asked from a home that held the module already | It also serves the modules in its own data |
| `--init @FILE` with an empty file launched without settings, and `Init` never runs again | It is refused |
| That file was refused with a byte-order mark or as UTF-16. A missing file or `@` was noticed only after 10 s of compiling | It is read like a signed file, up to 4 MiB, and first |
| `history --since` with a day to come gave today's balance under that day's date | The opening balance is dated no later than the newest block |
| `--propose` told the other officers to use the proposer's own name for the account. Their homes answered by suggesting a new key of that name | It prints the address |
| `--for 7d` was refused, though settings take days. `--propose-for 800h` was saved, and failed as an invalid argument | Both flags take days, and too long a proposal is not signed |
| A node of 0.3.0 called a transaction with a payer `malformed`. `asset allow` to the currency's own ledger was an invalid argument | Both name the cause |
| The wallet's page bought an item that nobody had minted, with no funds. It also sent the text of the studio's refusal as a transaction | The page has those steps, and checks the answer |
| Systemd 252 ignores `ImportCredential`, and the manual had no other way for a service | It gives the older directive |

## What was left

- `signer allow --ledger` and `validator run --only` take a mistyped name without a word, since a ledger may launch later. `validator status` shows the effect.
- `signer allow` takes the signer's own ID for a host's. The host's status then prints the right command.
- `account revoke` of a key without a session says only `not_found`, and an expired session is refused like a key that never had one.
- `--init` with a field twice is accepted.
- `--propose --sign-only` needs a node.
- `consumer upgrade --module` compiles before it notices an old version or another owner.
- `tx call` and `query` on a module's ledger took about 3 s each.
