package catchup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harbor/internal/engine/pace"
	"harbor/internal/p2p/wire"
	"harbor/internal/storage/snapshot"
	"harbor/internal/storage/state"
)

// A mending fetches the chunks that hold a state's damaged pages. It tries one offer at a time, and keeps to it for as
// long as that has each next page.
type mending struct {
	progressAt time.Duration
	// patch is set once the manifest of trying has come.
	trying offer
	patch  *snapshot.Patch
	// failed holds the offers that have not given the page which is wanted now.
	failed map[offer]bool
}

// An offer is a state that a source says it serves.
type offer struct {
	from   *source
	height uint64
}

var errNotMended = errors.New("no peer has given the state's damaged pages, so the next start rebuilds the state")

// Mend fetches the damaged pages of the state at a height, if it has any. Advance does nothing meanwhile. An error
// ends the node, whose next start has other means.
func (s *Sync) Mend(height uint64, alarm *pace.Alarm) error {
	damage := s.config.Snapshots.Damage
	if damage == nil {
		return nil
	}
	if s.mending == nil {
		s.mending = &mending{progressAt: alarm.Now, failed: map[offer]bool{}}
		s.config.Log.Warn("fetching the state's damaged pages from peers", "cause", damage.String())
	}
	m := s.mending
	s.asker.begin(alarm.Now)
	for hasMoved := true; hasMoved && damage.Left() > 0; {
		hasMoved = m.choose(&s.asker, height) && m.fetchPage(&s.asker, damage)
	}
	alarm.Set(s.asker.end())
	if damage.Left() == 0 {
		s.mending, s.config.Snapshots.Damage = nil, nil
		s.config.Log.Info("peers have given the state's damaged pages")
		return damage.Mend()
	}
	// A page takes two answers: the manifest, and then its chunk.
	if alarm.Reached(m.progressAt + s.stuckAfter(kindManifest) + s.stuckAfter(kindChunk)) {
		return errNotMended
	}
	return nil
}

// choose reports whether there is an offer to try. The best is a validator's, of the nearest height that is not after
// the node's own, since the node knows how a page has changed since.
func (m *mending) choose(a *asker, own uint64) bool {
	var open []offer
	for _, from := range a.sources {
		for _, height := range from.snapshots {
			if o := (offer{from, height}); !m.failed[o] {
				open = append(open, o)
			}
		}
	}
	if len(open) > 0 && !slices.Contains(open, m.trying) {
		// The difference wraps around for a later height, which so comes last.
		m.patch, m.trying = nil, slices.MinFunc(open, func(x, y offer) int {
			return cmp.Or(cmp.Compare(min(y.from.weight, 2), min(x.from.weight, 2)), cmp.Compare(own-x.height, own-y.height))
		})
	}
	return len(open) > 0
}

// fetchPage reports whether the offer has now either given the next page or failed.
func (m *mending) fetchPage(a *asker, damage *state.Damage) bool {
	if m.patch == nil {
		manifest := m.fetch(a, 0)
		if manifest == nil {
			return m.failed[m.trying]
		}
		if m.patch, _ = snapshot.NewPatch(damage, manifest); m.patch == nil {
			m.failed[m.trying] = true
			return true
		}
	}
	var chunks [][]byte
	for _, index := range m.patch.Wanted() {
		chunks = append(chunks, m.fetch(a, uint32(index)+1))
	}
	switch {
	case slices.ContainsFunc(chunks, func(chunk []byte) bool { return chunk == nil }):
		return m.failed[m.trying]
	case m.patch.Take(chunks):
		m.progressAt = a.now
		clear(m.failed)
	default:
		m.failed[m.trying] = true
	}
	return true
}

// fetch returns a piece of the offer if it has come. One that is late fails the offer.
func (m *mending) fetch(a *asker, piece uint32) []byte {
	want := request{chunk: wire.WantChunk{Height: m.trying.height, Piece: piece}}
	if got := a.ask(want, is(m.trying.from)); got != nil {
		return got.message.Chunk.Data
	}
	if a.has(func(q *question) bool { return q.request == want && q.source == m.trying.from && q.late }) {
		m.failed[m.trying] = true
	}
	return nil
}
