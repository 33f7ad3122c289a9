package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"

	"harbor/chain"
)

// An identity is what this process shows to its peers.
type identity struct {
	id    ID
	keys  []chain.PublicKey
	hello []byte
	tls   *tls.Config
}

func newIdentity(domain chain.Domain, vouch Voucher) (*identity, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("drawing a TLS key: %w", err)
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, fmt.Errorf("making a TLS certificate: %w", err)
	}
	greeting := hello{Domain: domain}
	if vouch != nil {
		if greeting.Claims, err = vouch(ID(public)); err != nil {
			return nil, fmt.Errorf("proving the validator's keys to its peers: %w", err)
		}
	}
	if len(greeting.Claims) > maxKeys {
		return nil, fmt.Errorf("a node proves at most %d signing keys to its peers, not %d", maxKeys, len(greeting.Claims))
	}
	self := &identity{id: ID(public), hello: greeting.encode()}
	for _, claim := range greeting.Claims {
		self.keys = append(self.keys, claim.Key)
	}
	self.tls = &tls.Config{
		Certificates:     []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		NextProtos:       []string{protocolName},
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: []tls.CurveID{tls.X25519},
		// A certificate only carries the ID. TLS still checks that the peer holds that key, and the
		// hello takes the place of an authority.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		// Every link has a full handshake, on which the restart rules rely for their challenge.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	return self, nil
}

// provenID returns the ID that the other side proved in a completed handshake.
func provenID(secure *tls.Conn) (ID, error) {
	key, ok := secure.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	// Anyone can sign for the zero key, and the zero ID stands for nobody.
	if !ok || ID(key) == (ID{}) {
		return ID{}, fmt.Errorf("%w: its TLS key is not a usable Ed25519 key", errGarbage)
	}
	return ID(key), nil
}
