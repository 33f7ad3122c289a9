package consumer

import (
	"fmt"

	"harbor/chain"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
	"harbor/light"
)

// takeAgain takes the transfers that a packet proves under the newest header applied. Otherwise whoever brought
// each header first, and without them, could hold them back for ever.
func (p *progress) takeAgain(b *ledger.Block, packet *chain.Packet) error {
	log, batch, err := transfer.Unpack(&b.View, packet)
	if err != nil {
		return err
	}
	if !p.movesFunds(b) || !transfer.Adds(b, batch) {
		return fmt.Errorf("provider block %d is %w", packet.Header.Height, ledger.ErrRedundant)
	}
	if _, err := light.Unread(log, p.Updates); err != nil {
		return err
	}
	trusted := p.trusted(b)
	signers := trusted
	if packet.Header.Signers != trusted.Hash() {
		// The block changed the set. If the ledger never had the one before, the next header will do.
		if signers, err = setAt(b, packet.Header.ProviderHeight); err != nil || packet.Header.Signers != signers.Hash() {
			return fmt.Errorf("provider block %d is %w, and its signers are no longer known", packet.Header.Height, ledger.ErrRedundant)
		}
	}
	if err := light.Verify(chain.Domain{Network: b.Network, Ledger: chain.ProviderID}, trusted, &packet.CertifiedHeader, signers); err != nil {
		return err
	}
	transfer.Accept(b, batch)
	return nil
}
