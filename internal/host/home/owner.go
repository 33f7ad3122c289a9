package home

import (
	"fmt"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// checkUser keeps root out of another user's home, since even a read leaves files there that their owner
// could not open. Permissions keep everyone else out. It goes by a folder that Harbor made, because the home
// itself may be a mount or a folder that someone else prepared.
func (h Home) checkUser(id int) error {
	if id != 0 {
		return nil
	}
	for _, folder := range []string{"signing", "genesis", "keys"} {
		info, err := os.Stat(h.Path(folder))
		if err != nil {
			continue
		}
		owner := info.Sys().(*syscall.Stat_t).Uid
		if owner == 0 {
			return nil
		}
		number := strconv.FormatUint(uint64(owner), 10)
		name := "'#" + number + "'"
		if known, err := user.LookupId(number); err == nil {
			name = known.Username
		}
		return fmt.Errorf("the home %s belongs to the user %s, who could not read what root writes there; run this with `sudo -u %[2]s`", h, name)
	}
	return nil
}
