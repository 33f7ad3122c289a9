//go:build goexperiment.simd && amd64

package lanes

import (
	"errors"
	"simd/archsimd"
)

func unsupported(lanes int) error {
	switch {
	case !archsimd.X86.AVX2() || !archsimd.X86.FMA():
		return errors.New("the processor lacks AVX2 or FMA")
	case lanes > 4 && !archsimd.X86.AVX512():
		return errors.New("the processor lacks AVX-512")
	}
	return nil
}
