// Package figures turns the waits of a load into percentiles. A Summary keeps one histogram for each
// ledger and second, so it is small enough to carry off many hosts, merges exactly, and can be
// read over any window of time.
package figures

import (
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/storage/disk"
)

// A Summary is the measurements of one load, or of several shares merged.
type Summary struct {
	Seed uint64
	// Merged of the load's Shares are in this summary.
	Merged, Shares uint64
	// Start and End bound the planned send times.
	Start, End chain.Time
	Ledgers    []*Ledger `max:"1024"`
	// Transfers has the waits of a sample of transfers, until they were certified at their destination.
	Transfers []Second `codec:"added"`
	// BusyMs is the processor time that the generators themselves used.
	BusyMs uint64 `codec:"added"`
	// Steps are those of a climb, each of which must keep a p99 of BoundMs.
	Steps   []PlannedStep `codec:"added" max:"1024"`
	BoundMs uint64        `codec:"added"`
}

// A Ledger is the measurements of one ledger. It is not safe for concurrent use.
type Ledger struct {
	Name     string `max:"32"`
	Seconds  []Second
	Blocks   []Block
	Refusals []Tally `max:"256"`
	Failures []Tally `max:"256"`
	// StakeChanges are the load's own, on the provider.
	StakeChanges []StakeChanges
	// LatestSendMs is the most that the generator itself fell behind its plan.
	LatestSendMs uint64
}

// A Second holds the transactions that were planned for one second of Unix time.
type Second struct {
	Unix   uint64
	Waits  Histogram
	Failed uint64
}

// A Block is when the load first saw a height certified.
type Block struct {
	Height uint64
	Seen   chain.Time
	// ProviderHeight is that of the block's signers.
	ProviderHeight uint64
}

// StakeChanges counts those that were saved in one provider block.
type StakeChanges struct {
	Height uint64
	Count  uint64
}

// A Tally counts the uses of one code.
type Tally struct {
	Code  string `max:"32"`
	Count uint64
}

// entry finds the element with a key in a sorted list, and inserts fresh if there is none.
func entry[T any, K cmp.Ordered](list *[]T, fresh T, key func(*T) K) *T {
	i, found := slices.BinarySearchFunc(*list, key(&fresh), func(t T, k K) int { return cmp.Compare(key(&t), k) })
	if !found {
		*list = slices.Insert(*list, i, fresh)
	}
	return &(*list)[i]
}

func (l *Ledger) second(unix uint64) *Second {
	// Nearly every wait is of one of the last seconds.
	for i := len(l.Seconds) - 1; i >= max(len(l.Seconds)-3, 0); i-- {
		if l.Seconds[i].Unix == unix {
			return &l.Seconds[i]
		}
	}
	return entry(&l.Seconds, Second{Unix: unix}, func(s *Second) uint64 { return s.Unix })
}

func tally(list *[]Tally, code string, count uint64) {
	entry(list, Tally{Code: code}, func(t *Tally) string { return t.Code }).Count += count
}

// AddWait records a transaction's wait, and its code if it was saved as failed.
func (l *Ledger) AddWait(planned chain.Time, waitMs uint64, failure string) {
	second := l.second(uint64(planned) / 1000)
	second.Waits.Add(waitMs)
	if failure != "" {
		second.Failed++
		tally(&l.Failures, failure, 1)
	}
}

// AddRefusal records that a node turned a transaction away, perhaps only for now.
func (l *Ledger) AddRefusal(code string) { tally(&l.Refusals, code, 1) }

// AddBlock records a sighting of a block. The earliest one counts.
func (l *Ledger) AddBlock(block Block) {
	held := entry(&l.Blocks, block, func(b *Block) uint64 { return b.Height })
	held.Seen = min(held.Seen, block.Seen)
}

// AddStakeChanges records stake changes that succeeded in one block.
func (l *Ledger) AddStakeChanges(changes StakeChanges) {
	key := func(s *StakeChanges) uint64 { return s.Height }
	entry(&l.StakeChanges, StakeChanges{Height: changes.Height}, key).Count += changes.Count
}

// Ledger returns the measurements of a ledger, which start empty.
func (s *Summary) Ledger(name string) *Ledger {
	for _, ledger := range s.Ledgers {
		if ledger.Name == name {
			return ledger
		}
	}
	s.Ledgers = append(s.Ledgers, &Ledger{Name: name})
	return s.Ledgers[len(s.Ledgers)-1]
}

func (l *Ledger) addSeconds(seconds []Second) {
	for _, second := range seconds {
		held := l.second(second.Unix)
		held.Waits.Merge(&second.Waits)
		held.Failed += second.Failed
	}
}

// AddTransfers adds the waits of transfers.
func (s *Summary) AddTransfers(seconds []Second) {
	all := Ledger{Seconds: s.Transfers}
	all.addSeconds(seconds)
	s.Transfers = all.Seconds
}

// Merge adds another share's measurements.
func (s *Summary) Merge(other *Summary) {
	if len(s.Ledgers) == 0 {
		s.Seed, s.Start, s.Steps, s.BoundMs = other.Seed, other.Start, other.Steps, other.BoundMs
	}
	s.Merged, s.Shares = s.Merged+other.Merged, max(s.Shares, other.Shares)
	s.Start, s.End = min(s.Start, other.Start), max(s.End, other.End)
	s.AddTransfers(other.Transfers)
	s.BusyMs += other.BusyMs
	for _, from := range other.Ledgers {
		into := s.Ledger(from.Name)
		into.LatestSendMs = max(into.LatestSendMs, from.LatestSendMs)
		into.addSeconds(from.Seconds)
		for _, block := range from.Blocks {
			into.AddBlock(block)
		}
		for _, changes := range from.StakeChanges {
			into.AddStakeChanges(changes)
		}
		for _, t := range from.Refusals {
			tally(&into.Refusals, t.Code, t.Count)
		}
		for _, t := range from.Failures {
			tally(&into.Failures, t.Code, t.Count)
		}
	}
}

const (
	summaryName     = "harbor-lab summary 1"
	maxSummaryBytes = 1 << 30
)

// Save writes the summary to a file.
func (s *Summary) Save(path string) error {
	file, err := disk.CreateOutput(path, "a summary", func(old *io.SectionReader) bool {
		packed, err := gzip.NewReader(old)
		return err == nil && packed.Name == summaryName
	})
	if err == nil {
		err = errors.Join(s.encode(file), file.Close())
	}
	if err != nil {
		return fmt.Errorf("cannot write the summary: %w", err)
	}
	return nil
}

func (s *Summary) encode(w io.Writer) error {
	packed := gzip.NewWriter(w)
	packed.Name = summaryName
	_, err := packed.Write(codec.Encode(s))
	return errors.Join(err, packed.Close())
}

// Load reads summary files and merges them.
func Load(paths ...string) (*Summary, error) {
	merged := new(Summary)
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("cannot read the summary: %w; pass the files that load --summary wrote", err)
		}
		share, err := decode(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("%s is not a summary (%w); pass the files that load --summary wrote", path, err)
		}
		merged.Merge(&share)
	}
	return merged, nil
}

func decode(r io.Reader) (Summary, error) {
	packed, err := gzip.NewReader(r)
	if err != nil || packed.Name != summaryName {
		return Summary{}, errors.New("it does not start like one")
	}
	data, err := io.ReadAll(io.LimitReader(packed, maxSummaryBytes))
	if err != nil {
		return Summary{}, err
	}
	summary, err := codec.Decode[Summary](data)
	if err == nil && (len(summary.Ledgers) == 0 || slices.Contains(summary.Ledgers, nil)) {
		err = errors.New("its load did not finish")
	}
	return summary, err
}
