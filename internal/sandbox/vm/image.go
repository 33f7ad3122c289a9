package vm

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An image is what a module's main function has left.
type image struct {
	// memory leaves out the zeros at the end.
	memory    *imageMemory
	variables []uint64
	inbox     uint32
}

// imageMemory is a file that all instances map, so that each has its own copy only of the pages that it has written.
type imageMemory struct {
	file *os.File
	mapping
}

// take keeps the start of a guest's memory, in whole pages.
func (m *imageMemory) take(memory []byte, used int) (err error) {
	page := os.Getpagesize()
	memory = memory[:min((used+page-1)/page*page, len(memory))]
	if m.file, err = newImageFile(); err != nil {
		return err
	}
	if _, err = m.file.Write(memory); err != nil {
		return err
	}
	m.bytes, err = unix.Mmap(int(m.file.Fd()), 0, len(memory), unix.PROT_READ, unix.MAP_SHARED)
	return err
}

// cover replaces the start of a guest's memory with the image.
func (m *imageMemory) cover(memory []byte) error {
	_, err := unix.MmapPtr(int(m.file.Fd()), 0, unsafe.Pointer(&memory[0]), uintptr(len(m.bytes)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_FIXED)
	return os.NewSyscallError("mmap", err)
}

func (m *imageMemory) close() {
	m.Free()
	_ = m.file.Close() // It fails only if there is no open file.
}
