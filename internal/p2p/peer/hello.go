package peer

import (
	"fmt"
	"io"
	"slices"

	"harbor/chain"
	"harbor/codec"
)

const maxKeys = 2

// A hello is sent after the version and its own length, one byte each.
type hello struct {
	Domain chain.Domain
	// Claims are signatures of chain.LinkDigest.
	Claims []chain.Endorsement `max:"2"`
}

// A Voucher returns a validator's signatures of chain.LinkDigest, one for each of its keys.
type Voucher func(ID) ([]chain.Endorsement, error)

// VouchWith is the Voucher of a process that holds the keys itself, as the laboratory's do.
func VouchWith(domain chain.Domain, keys ...chain.PrivateKey) Voucher {
	return func(id ID) ([]chain.Endorsement, error) {
		return chain.Endorse(chain.LinkDigest(domain, id), keys...), nil
	}
}

func (h *hello) encode() []byte {
	body := codec.Encode(h)
	return append([]byte{Version, byte(len(body))}, body...)
}

// readHello returns the signing keys that the process id proves to hold.
func readHello(r io.Reader, domain chain.Domain, id ID) ([]chain.PublicKey, error) {
	var prefix [2]byte
	if _, err := io.ReadFull(r, prefix[:]); err != nil {
		return nil, err
	}
	if prefix[0] != Version {
		return nil, fmt.Errorf("%w (it has %d, this node %d)", errVersion, prefix[0], Version)
	}
	body := make([]byte, prefix[1])
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	h, err := codec.Decode[hello](body)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: hello: %w", errGarbage, err)
	case h.Domain.Network != domain.Network:
		return nil, fmt.Errorf("%w (it has %v, this node %v)", errNetwork, h.Domain.Network, domain.Network)
	case h.Domain.Ledger != domain.Ledger:
		return nil, fmt.Errorf("%w (it has id %d, this node %d)", errLedger, h.Domain.Ledger, domain.Ledger)
	}
	var keys []chain.PublicKey
	for _, c := range h.Claims {
		// Anyone can sign for the zero key, which stands for "no key" in a Target.
		if c.Key == (chain.PublicKey{}) || !c.Key.Verify(chain.LinkDigest(domain, id), c.Signature) {
			return nil, fmt.Errorf("%w: it does not prove to hold key %v", errGarbage, c.Key)
		}
		keys = append(keys, c.Key)
	}
	return slices.Compact(keys), nil
}
