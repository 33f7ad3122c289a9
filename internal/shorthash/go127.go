//go:build goexperiment.simd && amd64 && go1.27

package shorthash

// dropFirstWord returns the second to the fifth of eight words. Go 1.27 swaps the method's arguments.
func dropFirstWord(first, second words) words {
	return second.AsUint8x16().ConcatShiftBytesRight(first.AsUint8x16(), 4).AsUint32x4()
}
