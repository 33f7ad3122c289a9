package supervisor

import (
	"fmt"
	"net"
	"regexp"
	"strconv"

	"harbor/chain"
)

// An Endpoint is a host and a base port. Each ledger uses that port plus its slot. The zero Endpoint
// is nowhere, and its text form is empty.
type Endpoint struct {
	Host string
	Port uint16
}

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:-]{0,120}$`)

// ParseEndpoint reads host:port.
func ParseEndpoint(text string) (Endpoint, error) {
	if text == "" {
		return Endpoint{}, nil
	}
	host, digits, err := net.SplitHostPort(text)
	port, _ := strconv.ParseUint(digits, 10, 16)
	if err != nil || !hostPattern.MatchString(host) || port == 0 || port > chain.MaxBasePort {
		return Endpoint{}, fmt.Errorf("%.130q is not host:port with a port from 1 to %d", text, chain.MaxBasePort)
	}
	return Endpoint{host, uint16(port)}, nil
}

// IsZero reports whether e is nowhere.
func (e Endpoint) IsZero() bool { return e == Endpoint{} }

// At returns the host and port of the ledger in a slot.
func (e Endpoint) At(slot uint8) string {
	address, _ := chain.SlotAddress(e.String(), slot) // Only nowhere has none.
	return address
}

// URL returns the address of the API of the ledger in a slot.
func (e Endpoint) URL(slot uint8) string { return "http://" + e.At(slot) }

// reachable is false for an address that means "every interface", which is only for listening.
func (e Endpoint) reachable() bool { return e.Host != "" && !net.ParseIP(e.Host).IsUnspecified() }

// local returns how this host reaches what listens at e.
func (e Endpoint) local() Endpoint {
	if e.reachable() {
		return e
	}
	return Endpoint{"127.0.0.1", e.Port}
}

func (e Endpoint) String() string {
	if e.IsZero() {
		return ""
	}
	return net.JoinHostPort(e.Host, strconv.Itoa(int(e.Port)))
}

// MarshalText writes host:port.
func (e Endpoint) MarshalText() ([]byte, error) { return []byte(e.String()), nil }

// UnmarshalText reads host:port, or nowhere from empty text.
func (e *Endpoint) UnmarshalText(text []byte) (err error) {
	*e, err = ParseEndpoint(string(text))
	return err
}
