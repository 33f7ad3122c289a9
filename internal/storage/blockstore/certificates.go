package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/fields"
)

// Evidence, relays and clients need the certified headers and the sets of a ledger as far back as the
// provider's horizon, but not its transactions. So a pruned segment of that span leaves a thin one: the
// same frames and index, but with only the first part of each block.

const thinFormat = "certificates-%012d-%012d"

// parseThinName returns nil for the name of any other file.
func parseThinName(name string) *segment {
	seg := &segment{sealed: true, thin: true}
	if _, err := fmt.Sscanf(name, thinFormat, &seg.first, &seg.last); err != nil || seg.first == 0 || seg.name() != name {
		return nil
	}
	return seg
}

func (seg *segment) thinForm() *segment {
	return &segment{first: seg.first, last: seg.last, sealed: true, thin: true}
}

func (c *catalog) listThin(seg *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addThin(seg)
}

func (c *catalog) addThin(seg *segment) {
	if place, listed := searchIn(c.thin, seg.first); listed {
		c.thin[place] = seg
	} else {
		c.thin = slices.Insert(c.thin, place, seg)
	}
}

// certifiedEntryOf is entryOf for a reader that wants only a header or a set, which outlast their block.
func (c *catalog) certifiedEntryOf(height uint64) (*segment, *entry, error) {
	seg, e, err := c.entryIn(c.segments, height)
	if errors.Is(err, ErrAbsent) && height < c.floor {
		return c.entryIn(c.thin, height)
	}
	// A pruned segment with a bad sector stays beside the thin form that peers have helped to make.
	if err == nil && height < c.floor && (seg.misread.Load() || !seg.certifies(e)) {
		if thin, fetched, err := c.entryIn(c.thin, height); err == nil && thin.certifies(fetched) {
			return thin, fetched, nil
		}
	}
	return seg, e, err
}

// thinOut returns the file of a segment's thin form, and whether that is whole. It leaves out what is damaged, unless that has been fetched.
func (s *sweeper) thinOut(seg *segment, fetched ...*Record) (file []byte, whole bool, _ error) {
	var b batch
	var base baseSet
	x := &index{Blocks: make([]entry, s.segmentBlocks)}
	for height := seg.first; height <= seg.last; height++ {
		certified, set, err := s.certifiedAt(height, fetched)
		if errors.Is(err, ErrAbsent) {
			continue
		} else if err != nil {
			return nil, false, err
		}
		number := x.setNumber(set.Hash())
		if stored := &x.Sets[number]; !stored.Frame.exists() {
			if stored.Frame = b.addSet(set, base); !base.fits(set) {
				base = baseSet{stored.Frame.part(0), set.Members()}
			}
		}
		certified.Certificate = leanest(&certified.Certificate, s.attendanceIn(height+1), set)
		f := b.add(kindBlock, func(out []byte) []byte { return codec.Append(out, certified) })
		x.Blocks[height-seg.first] = entry{Frame: f, Time: certified.Header.Time, Set: number}
	}
	x.End = b.end()
	b.addIndex(x)
	return b.bytes, x.isComplete(), nil
}

func (s *sweeper) certifiedAt(height uint64, fetched []*Record) (*chain.CertifiedHeader, *chain.Set, error) {
	if at := slices.IndexFunc(fetched, func(r *Record) bool { return r.Header.Height == height }); at >= 0 {
		return new(fetched[at].CertifiedHeader), fetched[at].Signers, nil
	}
	certified, headerErr := s.Header(height)
	set, setErr := s.Signers(height)
	return certified, set, cmp.Or(headerErr, setErr)
}

// leanest returns a block's certificate with as few signatures as will do: those of the largest validators
// among all that its child's attendance holds. The signatures are nearly all of a thin segment.
func leanest(own, attendance *chain.Certificate, set *chain.Set) chain.Certificate {
	if attendance == nil || attendance.Kind != own.Kind || attendance.Height != own.Height || attendance.Block != own.Block {
		return *own
	}
	members, votes := set.Members(), slices.Collect(attendance.Votes())
	votes = slices.DeleteFunc(votes, func(vote chain.Vote) bool { return int(vote.Signer) >= len(members) })
	slices.SortStableFunc(votes, func(a, b chain.Vote) int { return cmp.Compare(members[b.Signer].Power, members[a.Signer].Power) })
	var power uint64
	for count, vote := range votes[:min(len(votes), len(own.Signatures))] {
		if power += members[vote.Signer].Power; set.IsQuorum(power) {
			return chain.NewCertificate(set, votes[:count+1])
		}
	}
	return *own
}

// attendanceIn returns the attendance in a block, pruned or not, or nil if that cannot be read.
func (s *sweeper) attendanceIn(height uint64) *chain.Certificate {
	anyBlock := func(height uint64) (*segment, *entry, error) { return s.entryIn(s.segments, height) }
	front, err := read(s.catalog, anyBlock, height, func(r *Record) []byte { return r.Body }, (*reading).front)
	if err != nil {
		return nil
	}
	body, err := chain.DecodeBody(front)
	if err != nil {
		return nil
	}
	return body.Attendance
}

// front returns a block's body, without the transactions if those would need unpacking.
func (r *reading) front() ([]byte, error) {
	header, err := r.header()
	if err != nil {
		return nil, err
	}
	_, named, err := r.resultsOrAccounts()
	if err != nil {
		return nil, err
	}
	body, err := r.at.body(r.file)
	if err != nil || named == nil {
		return body, err
	}
	in := fields.Cursor{Data: body}
	in.Number()
	in.Number()
	front, count := in.Bytes(), fields.AppendNumber(nil, int(header.Header.TxCount))
	if len(front) < len(count) {
		return nil, errDamaged
	}
	return append(front[:len(front)-len(count)], 0), nil
}
