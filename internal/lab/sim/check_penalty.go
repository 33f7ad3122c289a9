package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
)

// slashDelay is the number of blocks from a ban to its slash.
const slashDelay = 5

// penaltyCheck works out from the evidence in each provider block what must follow, and demands
// exactly that.
type penaltyCheck struct {
	*world
	// read is how much of each consumer's outbox the provider has consumed.
	read     []uint64
	verdicts []*verdict
}

// A verdict is the one penalty for one offence.
type verdict struct {
	offender, offence string
	provenAt          uint64
	// p is the provider block after which the offender had the largest stake that is proven.
	p uint64
}

func (p *penaltyCheck) check(b *block) error {
	if !b.ledger.isProvider() {
		return nil
	}
	reports, err := p.reportsIn(b)
	for _, report := range reports {
		err = errors.Join(err, p.judge(b, report))
	}
	if err != nil {
		return err
	}
	var due []chain.Event
	for _, v := range p.verdicts {
		switch b.Header.Height {
		case v.provenAt:
			p.reach("penalty for " + v.offence)
			due = append(due, chain.Event{Kind: v.offence, Subject: v.offender})
			if !p.stake.unseated[v.offender] {
				return fmt.Errorf("it proves that %s is guilty, and does not ban it", v.offender)
			}
		case v.provenAt + slashDelay:
			due = append(due, p.slash(v)...)
		}
	}
	return sameEvents(due, b, provider.OffenceDoubleSign, provider.OffenceDowntime, provider.EventSlash, provider.EventCharge)
}

// A report is an accusation, and the ledger on which it happened.
type report struct {
	chain.Report
	scene *chronicle
}

func (p *penaltyCheck) reportsIn(b *block) (reports []report, _ error) {
	// The provider reports downtime on its own blocks to nobody, so only the penalty shows it.
	for _, event := range b.events {
		if window := p.plan.settings.DowntimeWindow; event.Kind == provider.OffenceDowntime && b.ledger.wasAbsent(event.Subject, b.Header.Height-1, window) {
			downtime := &chain.Downtime{Validator: event.Subject, Height: b.Header.Height - 1}
			reports = append(reports, report{chain.Report{Downtime: downtime}, b.ledger})
		}
	}
	for _, delivery := range b.body.Relayed() {
		if evidence := delivery.Evidence; evidence != nil {
			reports = append(reports, report{chain.Report{DoubleSign: evidence}, p.ledgers[evidence.Ledger]})
			continue
		}
		header := &delivery.Packet.Header
		scene, read := p.ledgers[header.Ledger], &p.read[header.Ledger]
		if err := scene.checkPacket(delivery.Packet, *read); err != nil {
			return nil, err
		}
		for ; *read < header.Log.Length; *read++ {
			reports = append(reports, report{must(codec.Decode[chain.Report](scene.entries[*read])), scene})
		}
	}
	return reports, nil
}

func (p *penaltyCheck) judge(b *block, r report) error {
	found := verdict{provenAt: b.Header.Height}
	if evidence := r.DoubleSign; evidence != nil {
		first, second, set := &evidence.First, &evidence.Second, r.scene.signersOf(evidence.First.Height)
		found.offender, found.offence = set.Members()[first.Signer].Name, provider.OffenceDoubleSign
		found.p = r.scene.blocks[first.Height-1].Header.NextProviderHeight
		if p.validatorNamed(found.offender).cheat == nil || first.Position != second.Position || first.Kind != second.Kind ||
			first.Block == second.Block || errors.Join(first.Verify(r.scene.genesis.Domain, set), second.Verify(r.scene.genesis.Domain, set)) != nil {
			return fmt.Errorf("it took false evidence against %s", found.offender)
		}
	} else {
		found.offender, found.offence = r.Downtime.Validator, provider.OffenceDowntime
		found.p = r.scene.blocks[r.Downtime.Height].Header.ProviderHeight
		if !r.scene.wasAbsent(found.offender, r.Downtime.Height, p.plan.settings.DowntimeWindow) {
			return fmt.Errorf("it took a false report of downtime against %s", found.offender)
		}
	}
	for _, v := range p.verdicts {
		if v.offender == found.offender && v.offence == found.offence {
			held, offered := p.stake.after[v.p].total(v.offender), p.stake.after[found.p].total(v.offender)
			if b.Header.Height <= v.provenAt+slashDelay && (offered > held || offered == held && found.p < v.p) {
				v.p = found.p
			}
			return nil
		}
	}
	if found.offence == provider.OffenceDoubleSign || !slices.ContainsFunc(p.verdicts, func(v *verdict) bool { return v.offender == found.offender }) {
		p.verdicts = append(p.verdicts, &found)
	}
	return nil
}

// wasAbsent reports whether a validator had a seat for a whole window, and attended under 5% of it.
func (c *chronicle) wasAbsent(name string, last, window uint64) bool {
	if last < window {
		return false
	}
	var attended uint64
	for height := last - window + 1; height <= last; height++ {
		index, seated := c.signersOf(height).ByName(name)
		if !seated {
			return false
		}
		if c.blocks[height+1].body.Attendance.Has(index) {
			attended++
		}
	}
	return 20*attended < window
}

// slash returns the events of a slash: its sum, and each holder's share.
func (p *penaltyCheck) slash(v *verdict) []chain.Event {
	fraction, then := p.plan.settings.DoubleSignSlash, p.stake.after[v.p]
	if v.offence == provider.OffenceDowntime {
		fraction = p.plan.settings.DowntimeSlash
	}
	of := func(stake uint64) uint64 { return stake * uint64(fraction) / uint64(chain.Whole) }
	events := []chain.Event{{Kind: provider.EventSlash, Subject: v.offender, Amount: of(then.total(v.offender))}}
	var passed uint64
	for _, holder := range slices.SortedFunc(maps.Keys(then[v.offender]), func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) }) {
		before := of(passed)
		if passed += then[v.offender][holder]; of(passed) > before {
			events = append(events, chain.Event{Kind: provider.EventCharge, Subject: v.offender, From: holder, Amount: of(passed) - before})
		}
	}
	return events
}

// sameEvents demands that a block's events of some kinds are those that are due, in any order.
func sameEvents(due []chain.Event, b *block, kinds ...string) error {
	for _, event := range b.events {
		if !slices.Contains(kinds, event.Kind) {
			continue
		}
		i := slices.Index(due, event)
		if i < 0 {
			return fmt.Errorf("it has the event %+v, where the evidence calls for %+v", event, due)
		}
		due = slices.Delete(due, i, i+1)
	}
	if len(due) > 0 {
		return fmt.Errorf("it lacks the events %+v", due)
	}
	return nil
}
