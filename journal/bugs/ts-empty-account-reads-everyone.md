# In TypeScript, `events({ account: "" })` gave everyone's events

An independent tester (a model) noted it while testing the clients.

**How it showed.** A deposit reader whose address came from an empty setting would get every account's deposits. `harbor events` refuses that.

**Cause and fix.** The client took any false value for no filter. Now only a missing `account` is that, and anything else must be an address.

**Test.** "an empty account is refused", in `web/client/test/failover.test.ts`, failed without the fix. **Cost.** A program that passed `""` or `null` for everyone must leave `account` out.
