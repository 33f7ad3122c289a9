package wire

import (
	"bytes"

	"harbor/chain"
)

// This file is all that a link to release 0.3 needs. It goes when that release no longer has to be a peer.

// kindsOfProtocol4 counts the fields of Message that release 0.3 has. They keep their places and their bytes.
const kindsOfProtocol4 = 27

// WantClosings asks for some keys' closings of a retired ledger's last block. The provider now counts those, so nodes ignore it.
type WantClosings struct {
	Last chain.Hash
	Keys []chain.PublicKey `max:"512"`
}

// Closings answers WantClosings, and is ignored too.
type Closings struct {
	Last     chain.Hash
	Closings []chain.Closing `max:"512"`
}

// SkipsGoToAll reports whether a ledger on some rules may have validators of release 0.3. Those collect skips for nobody
// else, and take whoever is silent through a skipped round for dead. So there each validator sends everyone its skip, or a Status.
func SkipsGoToAll(rules uint32) bool { return rules < chain.ProvenRules }

// ForProtocol4 returns what a peer of release 0.3 is sent in place of an encoded message, or nil for nothing.
// Such a peer takes a kind that it does not know for a forgery, and drops the link.
func ForProtocol4(raw []byte) []byte {
	// Each absent field is one zero byte, so the first 1 marks the message's kind.
	if bytes.IndexByte(raw, 1) < kindsOfProtocol4 {
		return raw
	}
	// The Answer to a Call is a whereabouts that makes no claim about a lock.
	if m, err := Decode(raw); err == nil && m.WantWhereabouts != nil {
		return Encode(&Message{Call: &Call{Nonce: m.WantWhereabouts.Nonce}})
	}
	return nil
}
