// Package crosschain has only tests, of the provider, consumers and relays together.
//
// Its property test drives the real code with random staking, late and lossy relays, outages,
// launches, retirements, offences and moves to newer rules. A model reads every final block, and
// follows each consumer. Package stakemodel accounts for every unit of stake. Both keep all history
// and share no rule with the code under test.
//
//	go test ./internal/crosschain -run RandomHistories -seeds 1000
//	go test ./internal/crosschain -run RandomHistories -first-seed 417 -seeds 1
package crosschain
