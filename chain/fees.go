package chain

// FeePool receives every transaction's fee, from version 2 of the rules. A consumer sends what it holds
// there to the same account on the provider, which holds it until the stakers claim it.
var FeePool = ReservedAddress("fees")

// FeeInterval is how often a consumer sends its fees to the provider.
const FeeInterval = 15 * Second

// CreditPool holds the funds behind all fee credit, from version 3 of the rules. A fee or a price that
// credit pays comes from this account.
var CreditPool = ReservedAddress("fee credit")

// EventSponsored says that From has opened the account To, and added Amount to its fee credit. It follows
// the transfer of that amount to CreditPool.
const EventSponsored = "fee:sponsored"
