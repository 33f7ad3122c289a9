package ledger

import (
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/internal/storage/aside"
)

// ErrDiverged means that a block is well formed, but running it gives another header than its own.
var ErrDiverged = errors.New("running the block gives another result than its header states")

// Execute runs a whole block that follows the head. It checks no signature of a transaction or of
// the attendance, so the block must have a certificate.
func (m *Machine) Execute(block *chain.Block) (executed *Executed, err error) {
	rules := m.rules.After(m.head)
	executed, err = m.ExecuteShowing(block, func(_, _ [][]byte) {})
	if err == nil || rules.Application.Interpreted == nil || block.Header.Parent != m.head.Hash {
		return executed, err
	}
	// A quorum has run the block, so the likeliest cause is that the module was miscompiled for this processor.
	interpreted, failure := rules.Application.Interpreted()
	if failure != nil {
		return nil, errors.Join(err, failure)
	}
	rules.Application = interpreted
	return m.execute(rules, block, func(_, _ [][]byte) {})
}

// ExecuteShowing is the first try of Execute. Now and then it shows the transactions so far, as Building.SoFar does.
func (m *Machine) ExecuteShowing(block *chain.Block, show func(txs, results [][]byte)) (executed *Executed, err error) {
	rules := m.rules.After(m.head)
	rules.Watch.withMoreStack(func() { executed, err = m.execute(rules, block, show) })
	return executed, err
}

// txsPerParse is how many transactions are parsed while as many run.
const txsPerParse = 4096

// addRaw parses and applies transactions, and fails if any is left out.
func (b *Building) addRaw(raw [][]byte, show func(txs, results [][]byte)) (err error) {
	var parsing aside.Lane
	var parsed []*chain.Tx
	network := b.x.head.Domain.Network
	for next := range slices.Chunk(raw, txsPerParse) {
		ready := parsed
		parsing.Start(len(next), func() { parsed, err = chain.ParseTxs(network, next) })
		b.Add(ready)
		show(b.SoFar())
		parsing.Wait()
		if err != nil {
			return err
		}
	}
	b.Add(parsed)
	show(b.SoFar())
	return b.refusal
}

func (m *Machine) execute(rules Rules, block *chain.Block, show func(txs, results [][]byte)) (*Executed, error) {
	if block.Header.Parent != m.head.Hash {
		return nil, errors.New("the block does not follow the newest final one")
	}
	body, err := chain.DecodeBody(block.Body)
	if err != nil {
		return nil, err
	}
	offer := OfferOf(block.Header.Time, block.Header.Leader, body.Attendance, body.Deliveries)
	building, err := m.begin(rules, offer, len(body.Txs), true)
	if err != nil {
		return nil, err
	}
	if err = building.addRaw(body.Txs, show); err != nil {
		building.Discard()
		return nil, err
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
