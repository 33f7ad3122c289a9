package signed

import "golang.org/x/sys/unix"

// bootID is a variable for tests.
var bootID = "kern.bootsessionuuid"

func readBootID() (string, error) { return unix.Sysctl(bootID) }
