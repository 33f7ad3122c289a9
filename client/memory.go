package client

import (
	"errors"

	"harbor/chain"
	"harbor/light"
)

// ErrCheckpointTooOld means that the profile's checkpoint is older than its TrustFor.
var ErrCheckpointTooOld = errors.New("the profile's checkpoint is too old to trust; get a newer one from a source that you trust")

// memory is the client's profile as a verify.Memory.
type memory struct{ *Client }

func (m memory) Checkpoint() (light.Checkpoint, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.profile.TooOld() {
		return m.profile.Checkpoint, orTheClock(ErrCheckpointTooOld)
	}
	return m.profile.Checkpoint, nil
}

func (m memory) TrustFor() chain.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.profile.TrustFor
}

func (m memory) Height(id chain.LedgerID) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, remembered := range m.profile.Ledgers {
		if remembered.ID == id && (remembered.Time != 0 || remembered.Ended) {
			return remembered.Height
		}
	}
	return 0
}

func (m memory) Learn(name string, slot uint8, header *chain.Header, checkpoint light.Checkpoint) {
	m.update(func(p *Profile) bool {
		before := p.Checkpoint
		p.Checkpoint = before.Merge(checkpoint)
		return name != "" && p.learn(name, Known{ID: header.Ledger, Slot: slot, Height: header.Height, Time: header.Time}) || p.Checkpoint != before
	})
}
