//go:build !wasip1

package guest

import "harbor/internal/sandbox/abi"

// IsInside is whether the program is a module. It is a constant, so a native program pays nothing for asking.
const IsInside = false

// Call is only for a module.
func Call(_ abi.Call, _, _, _ []byte) (reply []byte, replied bool) {
	panic("guest: the program is no module")
}
