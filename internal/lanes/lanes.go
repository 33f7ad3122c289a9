// Package lanes decides whether this process may run code that works on several values at once in
// vector lanes: eight with AVX-512, or four with AVX2. Such code is Go source on simd/archsimd, in files that begin with
//
//	//go:build goexperiment.simd && amd64
//
// and it always has a plain twin that gives the same results. Its instructions kill a process whose
// processor lacks them, so nothing may run it, not even to set a variable, before Unusable returns nil.
package lanes

import (
	"errors"
	"fmt"
	"os"
	"strings"
)

// Variable names the environment variable with which an operator turns vector code off.
const Variable = "HARBOR_VECTOR"

// Unusable returns the reason why code for so many lanes must not run, or nil if it may.
func Unusable(lanes int) error {
	if err := TurnedOff(); err != nil {
		return err
	}
	return unsupported(lanes)
}

// TurnedOff is the operator's part of Unusable, for code that checks the processor itself.
func TurnedOff() error { return refusal(os.Getenv(Variable)) }

// refusal takes a word that it does not know for "off", since whoever sets the variable distrusts the default.
func refusal(setting string) error {
	switch strings.ToLower(strings.TrimSpace(setting)) {
	case "", "on":
		return nil
	case "off":
		return errors.New(Variable + " is off")
	}
	return fmt.Errorf("%s is %q, which is neither on nor off", Variable, setting)
}
