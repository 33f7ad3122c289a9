package chain

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
)

// MaxModuleBytes bounds the file of a module.
const MaxModuleBytes = 16 << 20

// A Module is one version of a ledger's application, built as WebAssembly. Modules begin with ProvenRules.
type Module struct {
	Version uint32 `json:"version"`
	// Hash is the SHA-256 of its file, and Bytes that file's size.
	Hash  Hash   `json:"sha256"`
	Bytes uint64 `json:"bytes"`
}

// Check refuses a module that no file could be.
func (m Module) Check() error {
	if m.Version == 0 || m.Hash == (Hash{}) || m.Bytes == 0 {
		return errors.New("a module needs a version, a hash and a size")
	}
	if m.Bytes > MaxModuleBytes {
		return fmt.Errorf("the module has %d bytes, over the limit of %d MiB", m.Bytes, MaxModuleBytes>>20)
	}
	return nil
}

// hashInName is how many bytes of a hash fit the name of an application, as base64.
const hashInName = 24

// ModuleNotice tells a consumer which module runs its next block. As in StateNotice, the hash travels in the fields
// of Terms, so that clients of every release can still follow the update log.
func ModuleNotice(ledger LedgerID, module Hash) Notice {
	return Notice{Ledger: ledger, Kind: NoticeModule, Terms: &Terms{
		Application: base64.StdEncoding.EncodeToString(module[:hashInName]),
		Version:     binary.BigEndian.Uint32(module[hashInName:]),
		Fee:         uint64(binary.BigEndian.Uint32(module[hashInName+4:])),
	}}
}

// Module returns the hash that a notice of ModuleNotice carries.
func (n *Notice) Module() (module Hash, carried bool) {
	if n.Kind != NoticeModule || n.Terms == nil {
		return module, false
	}
	start, err := base64.StdEncoding.DecodeString(n.Terms.Application)
	if err != nil || len(start) != hashInName {
		return module, false
	}
	return Hash(binary.BigEndian.AppendUint64(start, uint64(n.Terms.Version)<<32|n.Terms.Fee)), true
}
