# Evidence is "too old" long before `unbonding_period`, and the offender is paid out

**Found by.** An independent tester (a model), whose report this is.

**Kind:** a double-sign goes unpunished. **Promises:** The manual (promises.md: "That leaves at least `unbonding_period`"), and so the manual.

**Trigger:** a consumer's relays are down, so its P grows old. A validator double-signs there during the halt. The consumer's nodes restart (the usual cure), which loses the evidence that they hold only in memory. Relays return. A witness submits its file.

**Got:** with `unbonding_period` 60 s and `maturity_period` 5 s, evidence 19 s old is refused: `too old: provider height 1 is below the horizon, 41`. v3 is not banned, and has been paid the 900,000 that backed the offence.

**Cause:** `history.lastUnbonded` counts `unbonding_period` from provider block P+1, not from when P last signed. After that only `maturity_period` holds the horizon (`gate.advance`). So the window is max(`unbonding_period` − the age of P at the offence, `maturity_period`).
On the defaults that is as little as 5 days of the promised 21 after a long halt. By reading, it is 20 days with no halt at all, when P is a `trust_period` stale. Also, `voting.Detected` and the pools are not stored, and a halted consumer records nothing.

**Fix:** let the horizon pass P only `unbonding_period` after the last moment at which P could sign on any consumer (for example, note when the provider first reads a header with a later P). That delays withdrawals after a halt. Store detected evidence too.

**Runs:** 2 of 2. `--control` (the same with a 10 s outage) bans v3.

**Open.** `bugs/run evidence-expires-early-after-halt` shows it, and is expected to fail. No fix has been tried.
