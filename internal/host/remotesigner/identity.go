package remotesigner

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"net"
	"strconv"
	"strings"

	"harbor/chain"
	"harbor/internal/host/home"
)

// Identity returns the key by which a host and its signer know each other, and makes it if the home has none.
// It signs no vote.
func Identity(h home.Home) (chain.PrivateKey, error) {
	path := h.Path("identity.key")
	key, err := home.ReadKey(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	// Another process may be quicker.
	if err := home.WriteKey(path, chain.NewPrivateKey()); err != nil && !errors.Is(err, fs.ErrExist) {
		return key, err
	}
	return home.ReadKey(path)
}

// TLS returns a configuration that proves an identity, and makes the other side prove any. The caller must check PeerOf.
func TLS(identity chain.PrivateKey) (*tls.Config, error) {
	seed := identity.Seed()
	private, template := ed25519.NewKeyFromSeed(seed[:]), &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}, MinVersion: tls.VersionTLS13,
		InsecureSkipVerify: true, ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}, err
}

// PeerOf returns the identity that the other side has proved.
func PeerOf(state *tls.ConnectionState) (_ chain.PublicKey, isProven bool) {
	key, isProven := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isProven {
		return chain.PublicKey{}, false
	}
	return chain.PublicKey(key), true
}

// An Address is a signer's identity, an @, and its host and port.
type Address string

// NewAddress returns that of a signer.
func NewAddress(identity chain.PublicKey, hostPort string) Address {
	return Address(fmt.Sprintf("%v@%s", identity, hostPort))
}

// Split fails for a malformed address.
func (a Address) Split() (identity chain.PublicKey, hostPort string, _ error) {
	id, hostPort, _ := strings.Cut(string(a), "@")
	host, digits, err := net.SplitHostPort(hostPort)
	if port, bad := strconv.ParseUint(digits, 10, 16); err != nil || bad != nil || port == 0 || host == "" || identity.UnmarshalText([]byte(id)) != nil {
		return identity, "", fmt.Errorf("the signer %.200q is not ID@host:port, with the ID that `harbor signer init` printed", string(a))
	}
	return identity, hostPort, nil
}
