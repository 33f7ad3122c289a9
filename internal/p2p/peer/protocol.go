package peer

import (
	"fmt"
	"strings"
)

// Version numbers the peer protocol: the hello, the verdict, the frames and the messages in them. A node speaks only
// this one. It is named in the TLS handshake, and is the first byte on a link, so that any two releases can tell that they differ.
const Version = 6

// protocolName is Version in ALPN.
var protocolName = fmt.Sprint("harbor/", Version)

// explainHandshake names the failure that an operator must act on. Go exports no type for an alert that it has received.
func explainHandshake(err error) error {
	if strings.Contains(err.Error(), "application protocol") {
		return fmt.Errorf("%w (this node has %d): %w", errVersion, Version, err)
	}
	return err
}
