package chain

// FeePool receives every transaction's fee, from version 2 of the rules. A consumer sends what it holds
// there to the same account on the provider, which holds it until the stakers claim it.
var FeePool = ReservedAddress("fees")

// FeeInterval is how often a consumer sends its fees to the provider.
const FeeInterval = 15 * Second
