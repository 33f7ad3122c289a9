package peer

import (
	"context"
	"crypto/tls"
	"errors"

	"harbor/chain"
)

// DialRaw returns a connection on which a link has been offered, for the laboratory to write frames that
// no Mesh would. It proves no key, and reads nothing.
func DialRaw(ctx context.Context, domain chain.Domain, address string) (*tls.Conn, error) {
	self, err := newIdentity(domain, nil)
	if err != nil {
		return nil, err
	}
	conn, err := (&tls.Dialer{Config: self.tls}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	const accept = 0
	if _, err := conn.Write(append(self.hello, accept)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn.(*tls.Conn), nil
}
