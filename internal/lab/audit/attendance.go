package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
)

// attendance remembers who signed each block of a ledger, and checks the reports of downtime that
// the provider took from it. It passes over quick blocks, so its heights are turns.
type attendance struct {
	counter
	timeline *timeline
	reports  []outage
	// records has one for each height from 1. The newest has no signers until its child is seen.
	records []attended
}

type attended struct {
	time           chain.Time
	providerHeight uint64
	// newest is the last provider block whose settings the ledger had, by the end of this block.
	newest  uint64
	signers chain.Certificate
	// recorder and rules are those of the block that lists the signers.
	recorder string
	rules    uint32
}

func (a *attendance) check(b *block) error {
	if b.isQuick() {
		return nil
	}
	if b.turn > 1 {
		a.records[b.turn-2].signers.Signers = slices.Clone(b.attendance.Signers)
		a.records[b.turn-2].recorder, a.records[b.turn-2].rules = b.Leader, b.rules
	}
	record := attended{time: b.Time, providerHeight: b.ProviderHeight, newest: b.ProviderHeight}
	if b.turn > 1 {
		record.newest = max(record.newest, a.records[b.turn-2].newest)
	}
	for _, delivery := range b.deliveries {
		if delivery.Packet != nil && b.Ledger != chain.ProviderID {
			record.newest = max(record.newest, delivery.Packet.Header.Height)
		}
	}
	a.records = append(a.records, record)
	for _, report := range a.reports {
		if b.turn == 1 || report.Height != b.attendance.Height {
			continue
		}
		report.Height = b.turn - 1
		var openings []uint64
		if opening, found := a.openingOf(&report.Downtime); found {
			openings = append(openings, opening)
		}
		err := a.confirm(&report.Downtime, openings, b.rules)
		if err == nil {
			err = cmp.Or(a.confirmTerm(&report.Downtime), a.confirmOnset(&report))
		}
		if err != nil {
			return fmt.Errorf("%s was reported as down, but %w", report.Validator, err)
		}
	}
	return nil
}

// confirm checks that a validator had a seat for a window of blocks, and attended under 5% of them. Before
// chain.FairRules those had to be in a row. The window began at one of openings.
func (a *attendance) confirm(report *chain.Downtime, openings []uint64, rules uint32) error {
	if a.records[report.Height-1].providerHeight != report.ProviderHeight {
		return fmt.Errorf("block %d was not signed by the stake of provider block %d", report.Height, report.ProviderHeight)
	}
	window := a.windowAt(report.Height)
	if window > report.Height {
		return fmt.Errorf("a window of %d blocks does not fit in %d", window, report.Height)
	}
	var served, present uint64
	for _, record := range slices.Backward(a.records[:report.Height]) {
		index, seated := a.timeline.moments[record.providerHeight].set.ByName(report.Validator)
		if served == window || !seated && rules < chain.FairRules {
			break
		}
		if seated {
			if served++; record.signers.Has(index) {
				present++
			}
		}
	}
	isHeard := func(opening uint64) bool { return a.isHeard(report, opening) }
	switch {
	case served < window:
		return fmt.Errorf("it was not in the set for all of the %d blocks up to %d", window, report.Height)
	case 100*present >= 5*window:
		return fmt.Errorf("it attended %d of the %d blocks up to %d", present, window, report.Height)
	case rules >= chain.FairRules && !slices.ContainsFunc(openings, isHeard):
		return errors.New("the leaders that left it out since it last attended hold no more than a third of the power")
	}
	return nil
}

// isHeard reports whether the leaders' word lets a window from some opening end with a report's block.
func (a *attendance) isHeard(report *chain.Downtime, opening uint64) bool {
	return a.isWitnessed(report, opening) || a.isMostlyMissed(report, opening)
}

// windowAt returns the setting under which a block's attendance was counted.
func (a *attendance) windowAt(height uint64) uint64 {
	return a.timeline.moments[a.records[height].newest].settings.DowntimeWindow
}

// openings returns the missed blocks that may have opened a report's window, newest first.
func (a *attendance) openings(report *chain.Downtime) (heights []uint64) {
	window := a.windowAt(report.Height)
	var served, present uint64
	for height := report.Height; height > 0 && 100*present < 5*window; height-- {
		seated, attended := a.deed(report.Validator, height)
		if seated {
			served++
		}
		if attended {
			present++
		} else if seated && served >= window {
			heights = append(heights, height)
		}
	}
	return heights
}

func (a *attendance) deed(validator string, height uint64) (seated, attended bool) {
	record := &a.records[height-1]
	index, seated := a.timeline.moments[record.providerHeight].set.ByName(validator)
	return seated, seated && record.signers.Has(index)
}

// A shift is one block of a window, at which its validator had a seat.
type shift struct {
	*attended
	height uint64
	// served counts the window's blocks so far, and length is how many it needs.
	served, length uint64
	isAttended     bool
	// isUnbroken means that the window opened under version 4 of the rules, and has not paused yet.
	isUnbroken bool
}

func (s *shift) isInHearing() bool { return s.served+hearingBlocks >= s.length }

// shifts returns a window's blocks, from some opening.
func (a *attendance) shifts(report *chain.Downtime, opening uint64) (all []shift) {
	var s shift
	for height := opening; height <= report.Height; height++ {
		seated, attended := a.deed(report.Validator, height)
		if !seated {
			continue
		}
		s.attended, s.height, s.served, s.isAttended = &a.records[height-1], height, s.served+1, attended
		if window := a.windowAt(height); window > s.length || s.rules < chain.AssetRules {
			s.length = window
		}
		s.isUnbroken = a.records[opening-1].rules >= chain.StrictRules && s.served == height-opening+1
		all = append(all, s)
	}
	return all
}

// isWitnessed reports whether the leaders that left a validator out in its hearing, since it last attended, hold over a third of
// the power. It looks past an attendance while the window is unbroken and in its second half, and only then may one end it.
func (a *attendance) isWitnessed(report *chain.Downtime, opening uint64) bool {
	heard, hasAttended := map[string]bool{}, false
	for _, s := range a.shifts(report, opening) {
		isKept := s.isUnbroken && 2*s.served > s.length
		switch {
		case s.isAttended && !isKept && s.height == report.Height:
			return false
		case s.isAttended:
			hasAttended = len(heard) > 0
		case s.isInHearing():
			if hasAttended && !isKept {
				heard, hasAttended = map[string]bool{}, false
			}
			heard[s.recorder] = true
		}
	}
	set := a.timeline.moments[report.ProviderHeight].set
	var power uint64
	for _, member := range set.Members() {
		if heard[member.Name] {
			power += member.Power
		}
	}
	return set.IsOverThird(power)
}
