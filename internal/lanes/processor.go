//go:build goexperiment.simd && amd64

package lanes

import (
	"errors"
	"simd/archsimd"
)

func unsupported() error {
	if !archsimd.X86.AVX512() {
		return errors.New("the processor lacks AVX-512")
	}
	return nil
}
