// Package app is the interface between Harbor and a ledger's application.
//
// An application declares typed state ([Map], [Cell]), the operations that change it
// ([NewOperation]) and the queries that read it ([NewQuery]), and lists them in an [Application].
// Harbor supplies accounts, balances, fees, replay protection, receipts and proofs. An application
// cannot reach the validator set, the evidence or the acknowledgements.
//
// Every node runs the same code on the same blocks and must get the same state. So a handler reads
// nothing but its Context: no clock, randomness, goroutine, global variable or order of a Go map.
// Package apptest catches most slips.
package app
