package signed

import "os"

// bootID is a variable for tests.
var bootID = "/proc/sys/kernel/random/boot_id"

func readBootID() (string, error) {
	id, err := os.ReadFile(bootID)
	return string(id), err
}
