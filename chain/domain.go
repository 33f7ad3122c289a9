package chain

import (
	"fmt"
	"strings"
)

// A LedgerID numbers a ledger within its network. Ids are never reused, though names may be.
type LedgerID uint32

const (
	// ProviderID is the provider's id.
	ProviderID LedgerID = 0
	// ProviderName is the provider's name.
	ProviderName = "provider"
	// MaxLedgers bounds the ledgers that run at once, the provider included. It is also how many
	// consecutive ports a validator sets aside, since a ledger listens on a base port plus its slot.
	MaxLedgers = 32
)

// A Domain is one ledger of one network. Every signature names one, so it counts nowhere else.
type Domain struct {
	Network Hash     `json:"network"`
	Ledger  LedgerID `json:"ledger_id"`
}

// CheckName refuses a name of a ledger, validator or application that would be unsafe in a path,
// a URL or a terminal.
func CheckName(name string) error {
	if len(name) == 0 || len(name) > 32 || !isLetter(rune(name[0])) || strings.ContainsFunc(name, isBarredFromNames) {
		return fmt.Errorf("name %s must be 1 to 32 lower-case letters, digits or hyphens, starting with a letter", Quote(name, 40))
	}
	return nil
}

func isLetter(r rune) bool { return r >= 'a' && r <= 'z' }

func isBarredFromNames(r rune) bool { return !isLetter(r) && (r < '0' || r > '9') && r != '-' }
