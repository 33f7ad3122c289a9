//go:build !goexperiment.simd || !amd64

package shorthash

func pairsUsable() bool { return false }

func sumPair(_, _ *Message) { panic("shorthash: this build has no code for pairs") }

func clearUpperHalves() {}
