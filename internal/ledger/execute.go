package ledger

import (
	"errors"
	"fmt"

	"harbor/chain"
)

// ErrDiverged means that a block is well formed, but running it gives another header than its own.
var ErrDiverged = errors.New("running the block gives another result than its header states")

// Execute runs a whole block that follows the head. It checks no signature of a transaction or of
// the attendance, so the block must have a certificate.
func (m *Machine) Execute(block *chain.Block) (executed *Executed, err error) {
	rules := m.rules.After(m.head)
	rules.Watch.withMoreStack(func() { executed, err = m.execute(rules, block) })
	if err == nil || rules.Application.Interpreted == nil || block.Header.Parent != m.head.Hash {
		return executed, err
	}
	// A quorum has run the block, so the likeliest cause is that the module was miscompiled for this processor.
	interpreted, failure := rules.Application.Interpreted()
	if failure != nil {
		return nil, errors.Join(err, failure)
	}
	rules.Application = interpreted
	return m.execute(rules, block)
}

func (m *Machine) execute(rules Rules, block *chain.Block) (*Executed, error) {
	if block.Header.Parent != m.head.Hash {
		return nil, errors.New("the block does not follow the newest final one")
	}
	body, err := chain.DecodeBody(block.Body)
	if err != nil {
		return nil, err
	}
	offer := OfferOf(block.Header.Time, block.Header.Leader, body.Attendance, body.Deliveries)
	if offer.Txs, err = chain.ParseTxs(m.head.Domain.Network, body.Txs); err != nil {
		return nil, err
	}
	building, err := m.begin(rules, offer, len(offer.Txs), true)
	if err != nil {
		return nil, err
	}
	if building.refusal != nil {
		building.Discard()
		return nil, building.refusal
	}
	executed, err := building.Finish()
	if err != nil {
		return nil, err
	}
	if got, want := &executed.Block.Header, &block.Header; *got != *want {
		executed.Discard()
		return nil, fmt.Errorf("%w: state %v against %v, results %v against %v",
			ErrDiverged, got.State, want.State, got.Results, want.Results)
	}
	return executed, nil
}
