package api

import (
	"encoding"
	"fmt"
	"math"
	"unicode/utf8"

	"harbor/api/harborv1"
	"harbor/chain"
)

// fields reads the fields of one message and keeps the first error.
type fields struct{ err error }

func (f *fields) fail(name, format string, arguments ...any) {
	if f.err == nil {
		f.err = fmt.Errorf("field %s: %w", name, fmt.Errorf(format, arguments...))
	}
}

func (f *fields) parse(name, text string, into encoding.TextUnmarshaler) {
	// No valid value is longer, and an error quotes what it was given.
	if err := into.UnmarshalText([]byte(f.text(name, text, 128))); err != nil {
		f.fail(name, "%w", err)
	}
}

func (f *fields) hash(name, text string) (hash chain.Hash) {
	f.parse(name, text, &hash)
	return hash
}

func (f *fields) address(name, text string) (address chain.Address) {
	f.parse(name, text, &address)
	return address
}

func (f *fields) text(name, text string, limit int) string {
	if len(text) > limit || !utf8.ValidString(text) {
		f.fail(name, "it must be UTF-8 of at most %d bytes", limit)
		return ""
	}
	return text
}

func (f *fields) byte(name string, n uint32) uint8 {
	if n > math.MaxUint8 {
		f.fail(name, "%d is over %d", n, math.MaxUint8)
	}
	return uint8(n)
}

// items returns how many items of a size fill data.
func (f *fields) items(name string, data []byte, size, limit int) int {
	if len(data)%size != 0 || len(data)/size > limit {
		f.fail(name, "it must be up to %d items of %d bytes each", limit, size)
		return 0
	}
	return len(data) / size
}

func (f *fields) logEnd(name string, m *harborv1.LogEnd) chain.LogEnd {
	return chain.LogEnd{Length: m.GetLength(), Hash: f.hash(name, m.GetHash())}
}

// ParseHash reads a hash.
func ParseHash(text string) (hash chain.Hash, err error) {
	err = hash.UnmarshalText([]byte(text))
	return hash, err
}

// ParseTxID reads a transaction's id.
func ParseTxID(text string) (id chain.TxID, err error) {
	err = id.UnmarshalText([]byte(text))
	return id, err
}

// LogEnd makes the message for the end of a log.
func LogEnd(end chain.LogEnd) *harborv1.LogEnd {
	return &harborv1.LogEnd{Length: end.Length, Hash: end.Hash.String()}
}

// ParseLogEnd reads the end of a log.
func ParseLogEnd(m *harborv1.LogEnd) (chain.LogEnd, error) {
	var f fields
	end := f.logEnd("hash", m)
	return end, f.err
}
