//go:build !goexperiment.simd || !amd64

package lanes

import (
	"errors"
	"runtime"
)

func unsupported(int) error {
	if runtime.GOARCH != "amd64" {
		return errors.New("there is no vector code for " + runtime.GOARCH)
	}
	return errors.New("the program was built without GOEXPERIMENT=simd")
}
