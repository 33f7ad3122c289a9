//go:build !goexperiment.simd || !amd64

package shorthash

func pairsUsable() bool { return false }

func sumPair(a, b *Message) { a.sum(); b.sum() }
