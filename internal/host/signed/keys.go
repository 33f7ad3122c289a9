package signed

import (
	"fmt"

	"harbor/chain"
	"harbor/internal/host/home"
)

// madePath is that of an empty file. It is with the records, so that a copy of the keys alone does not bring it along.
func madePath(h home.Home, key chain.PublicKey) string {
	return h.Path("signed", fmt.Sprintf("made-%v", key))
}

// NoteNewKey tells the signers of a key that has just been made in this home, so their records lack none of its votes.
func NoteNewKey(h home.Home, key chain.PublicKey) error { return writeEmpty(madePath(h, key)) }

func madeIn(h home.Home) func(chain.PublicKey) bool {
	return func(key chain.PublicKey) bool { return exists(madePath(h, key)) }
}
