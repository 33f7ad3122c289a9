// Package crosschain has only tests, of the provider, consumers and relays together.
//
// Its property test drives the real code with random staking, late and lossy relays, outages,
// launches, retirements and offences. A model reads every final block and accounts for every unit of
// stake with plain maps and its own arithmetic. The model keeps all history and shares no rule with
// the code under test.
//
//	go test ./internal/crosschain -run RandomHistories -seeds 1000
//	go test ./internal/crosschain -run RandomHistories -first-seed 417 -seeds 1
package crosschain
