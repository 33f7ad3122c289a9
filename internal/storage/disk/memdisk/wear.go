package memdisk

import (
	"slices"
	"syscall"
)

// A badSector is a range of one file, whatever that is later called.
type badSector struct{ from, to int64 }

// Wear has the bytes of a file from one offset up to another fail as one sector does under Linux. A read of any
// of them fails with syscall.EIO. So does a change to only some of them, since the rest would have to be read.
// Writing or cutting off all of them heals the sector.
func (d *Disk) Wear(name string, from, to int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	c := d.files[name]
	c.bad = append(c.bad, badSector{from, min(to, c.data.size)})
}

// Heal has every bad sector read as it did before, as when a cable was at fault.
func (d *Disk) Heal() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, c := range d.files {
		c.bad = nil
	}
}

func (c *content) isWorn(from, to int64) bool {
	return slices.ContainsFunc(c.bad, func(s badSector) bool { return from < s.to && s.from < to })
}

// overwrite comes before a change to a range. An append fails too if the file ends in a bad sector.
func (c *content) overwrite(from, to int64) error {
	isCovered := func(s badSector) bool { return from <= s.from && s.to <= to }
	for _, s := range c.bad {
		if s.from < to && (from < s.to || s.to == c.data.size && from == s.to && to != never) && !isCovered(s) {
			return syscall.EIO
		}
	}
	c.bad = slices.DeleteFunc(c.bad, isCovered)
	return nil
}
