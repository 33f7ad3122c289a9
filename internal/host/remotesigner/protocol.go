// Package remotesigner is a validator host's side of a signer on another machine. Package signerhost is the other side.
//
// The two speak HTTP under mutual TLS. Each knows the other by the public half of its identity key, so there is no
// authority and nothing expires. A node's calls take over a connection of their own, in the frames of package signerconn.
package remotesigner

import (
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/signer/shift"
	"harbor/internal/signer/signerconn"
)

// The signer's routes, with what each takes and gives.
const (
	// StatusPath gives a Status.
	StatusPath = "/status"
	// ProofPath takes a Claim, and gives the newest key's provider.SigningKey.
	ProofPath = "/proof"
	// KeysPath makes the next signing key, and gives its public half.
	KeysPath = "/keys"
	// ShiftsPath takes an Offer, and switches to Upgrade.
	ShiftsPath = "/shifts"
)

// Upgrade names the protocol of a node's calls.
var Upgrade = fmt.Sprint("harbor-signer/", signerconn.Version)

// A Claim is what a signing key is to serve.
type Claim struct {
	Network   chain.Hash    `json:"network"`
	Validator string        `json:"validator"`
	Operator  chain.Address `json:"operator"`
}

// An Offer is a host's, to work shifts on one ledger.
type Offer struct {
	Domain  chain.Domain `json:"domain"`
	Standby bool         `json:"standby"`
}

// A Status is the whole validator, as its signer sees it.
type Status struct {
	// You is the signer's name for the host that asked.
	You string `json:"you,omitempty"`
	// Keys has the newest first.
	Keys []chain.PublicKey `json:"keys"`
	// Ledgers are those that the signer has a record of, or that a host has connected for, in order of id.
	Ledgers []Ledger `json:"ledgers"`
}

// A Ledger is one ledger's record, and the hosts that are connected for it.
type Ledger struct {
	ID   chain.LedgerID `json:"id"`
	Name string         `json:"name"`
	// Height is the one at which the signer stands. Lost means that its record is lost or a copy.
	Height uint64       `json:"height"`
	Lost   bool         `json:"lost"`
	Hosts  []shift.Host `json:"hosts"`
}

// Ledger returns one that has no hosts, if the signer knows nothing of that id.
func (s *Status) Ledger(id chain.LedgerID) Ledger {
	if s != nil {
		if i := slices.IndexFunc(s.Ledgers, func(l Ledger) bool { return l.ID == id }); i >= 0 {
			return s.Ledgers[i]
		}
	}
	return Ledger{ID: id}
}

// OnShift returns nil if no host is.
func (l Ledger) OnShift() *shift.Host {
	if i := slices.IndexFunc(l.Hosts, func(h shift.Host) bool { return h.Shift != 0 }); i >= 0 {
		return &l.Hosts[i]
	}
	return nil
}

// Condition says in a few words what a host does on a ledger.
func Condition(h *shift.Host) string {
	switch {
	case !h.Beat.InTouch && h.Shift != 0:
		return "on shift, but catching up or cut off"
	case !h.Beat.InTouch:
		return "catching up or cut off"
	case h.Shift == 0:
		return "standing by"
	case h.Beat.Signing:
		return "signing"
	default:
		return "on shift"
	}
}
