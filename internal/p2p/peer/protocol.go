package peer

import (
	"crypto/tls"
	"fmt"
	"strings"
)

// A Protocol is a version of the messages that a link carries. Its two ends agree on it in the TLS handshake, by ALPN,
// so a release can add a message without a new version of the ledger's rules.
type Protocol uint8

const (
	// Protocol4 is that of release 0.3, which names none in its handshake.
	Protocol4 Protocol = 4
	// NewestProtocol is spoken between two processes of this release.
	NewestProtocol Protocol = 5
)

// String returns the protocol's name in ALPN.
func (p Protocol) String() string { return fmt.Sprint("harbor/", uint8(p)) }

func agreedProtocol(secure *tls.Conn) Protocol {
	if secure.ConnectionState().NegotiatedProtocol == "" {
		return Protocol4
	}
	return NewestProtocol
}

// explainHandshake names the failure that an operator must act on. Go exports no type for an alert that it has received.
func explainHandshake(err error) error {
	if strings.Contains(err.Error(), "application protocol") {
		return fmt.Errorf("%w (this node has %v): %w", errVersion, NewestProtocol, err)
	}
	return err
}

// Protocol returns what is spoken with id, or 0 without a link. It is known by the time of Linked.
func (m *Mesh) Protocol(id ID) Protocol {
	if l := m.link(id); l != nil {
		return l.protocol
	}
	return 0
}
