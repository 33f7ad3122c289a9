package signed

import (
	"os"
	"strings"
)

// presentBoot is empty on other systems than Linux.
func presentBoot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}
