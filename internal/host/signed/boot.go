package signed

import (
	"fmt"
	"strings"

	"harbor/internal/storage/disk"
)

// Prepare comes as a process starts that will open signers. It says why none could open, and clears up after deleted homes.
func Prepare() error {
	go disk.SweepMemos() // Another home may be on a disk that hangs.
	_, err := presentBoot()
	return err
}

// presentBoot names this boot of the machine. Without it, a signer could not notice a disk that was rolled back.
func presentBoot() (string, error) {
	id, err := readBootID()
	if id = strings.TrimSpace(id); err == nil && id == "" {
		err = fmt.Errorf("%s is empty", bootID)
	}
	if err != nil {
		return "", fmt.Errorf("a signer needs the machine's boot id, to notice a disk that was rolled back (%w); under systemd, remove ProcSubset=pid from the unit", err)
	}
	return id, nil
}
