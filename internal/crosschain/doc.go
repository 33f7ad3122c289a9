// Package crosschain has only tests, of the provider, consumers and relays together.
//
// Its property test drives the real code with all that the provider does at once: staking, offences, downtime,
// payments and transfers to any account, fees and claims, launches, retirements, takeovers and moves to newer
// rules, through outages and late, lossy relays. A model reads every final block, and follows each consumer and
// every balance. Package stakemodel accounts for every unit of stake, and package assetmodel for every
// transfer. They keep all history and share no rule with the code under test.
//
// After each block every query is held to the model. So is a sample of what the real client says, through the
// real API, of transfers, deposits and names.
//
//	go test ./internal/crosschain -run RandomHistories -seeds 100
//	go test ./internal/crosschain -run RandomHistories -first-seed 417 -seeds 1
//	go test ./internal/crosschain -run Planted -planted
package crosschain
