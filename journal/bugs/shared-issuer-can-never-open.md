# A ledger with a fee that funded only a shared account could take no transaction

**Found by.** An independent tester (a model), in the area `accounts`.

**How it showed.** A launch had `--fee 1 --issuer treasury --fund treasury=1000000`. Nobody could pay for `account open`, so the supply and the issuer's powers were locked.

**Cause.** An account that is not open can neither send nor pay, but the launch counted its grant as spendable.

**Fix.** `launch` refuses a new ledger on which a shared account has funds, and no key's own account can pay the fee. It reads the finished first state, so files of grants and copies count too. Taking the fee from the account that is opened was rejected, since that spends an account's funds without its keys.

**Test.** `TestALedgerWithAFeeFundsSomebodyWhoCanOpenItsSharedAccounts`.

**Cost.** The command reads the first state's balances once more.
