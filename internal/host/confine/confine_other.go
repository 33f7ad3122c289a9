//go:build !linux

package confine

import "errors"

// Check returns why this host cannot confine a program.
func Check() error { return errors.New("only Linux can confine a program") }
