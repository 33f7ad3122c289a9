package sim

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/stakemodel"
)

// evidenceCheck makes sure that each accusation in a provider block is true, and shows it to the model.
type evidenceCheck struct {
	*world
	// read is how much of each consumer's outbox the provider has consumed.
	read []uint64
}

func (p *evidenceCheck) check(b *block) error {
	p.stake.Begin(b.Header.Time, b.rules)
	reports, err := p.reportsIn(b)
	for _, report := range reports {
		err = errors.Join(err, p.judge(report))
	}
	return err
}

func (w *world) checkTransactions(b *block) error {
	for i, tx := range b.txs {
		if err := w.stake.Transact(tx, b.failures[i]); err != nil {
			return err
		}
	}
	return nil
}

// A report is an accusation, and the ledger on which it happened.
type report struct {
	chain.Report
	scene *chronicle
}

func (p *evidenceCheck) reportsIn(b *block) (reports []report, _ error) {
	// The provider reports downtime on its own blocks to nobody, so only the penalty shows it.
	for _, event := range b.events {
		name, further := strings.CutSuffix(event.Subject, provenDowntime(b.Header.Height-2))
		if (event.Kind == provider.OffenceDowntime || further) && b.ledger.wasAbsent(name, b.Header.Height-1, p.plan.settings.DowntimeWindow) {
			downtime, onset := p.ownOutage(name, b)
			if reports = append(reports, report{chain.Report{Downtime: downtime}, b.ledger}); onset != nil {
				reports = append(reports, report{chain.Report{Onset: onset}, b.ledger})
			}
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
			if err := p.checkOnset(scene, *read); err != nil {
				return nil, err
			}
		}
	}
	return reports, nil
}

func provenDowntime(providerHeight uint64) string {
	return fmt.Sprintf("/%s/%d", provider.OffenceDowntime, providerHeight)
}

func (p *evidenceCheck) dutiesOf(c *chronicle, name string) func(height uint64) stakemodel.Duty {
	settings := &p.plan.settings
	return func(turn uint64) stakemodel.Duty {
		signed, recorder := c.fullBlock(turn), c.fullBlock(turn+1)
		index, seated := signed.signers.ByName(name)
		return stakemodel.Duty{
			Seated: seated, Attended: seated && recorder.body.Attendance.Has(index), Window: settings.DowntimeWindow,
			Early:   recorder.rules < chain.StrictRules,
			Excused: signed.Header.Time < c.genesis.Time.Add(settings.LaunchGrace) || !seated && recorder.rules < chain.FairRules,
		}
	}
}

// onsetOf returns the entry that is due after the report of a window that opened at some block, or nil.
func (p *evidenceCheck) onsetOf(c *chronicle, window *chain.Downtime, opening uint64) *chain.Onset {
	began := stakemodel.Onset(c.blocks[opening].turn, c.blocks[window.Height].turn, p.dutiesOf(c, window.Validator))
	if began == 0 || c.fullBlock(began).Header.ProviderHeight == window.ProviderHeight {
		return nil
	}
	return &chain.Onset{Window: *window, ProviderHeight: c.fullBlock(began).Header.ProviderHeight}
}

// checkOnset demands that an entry of an outbox is followed by the onset that is due, and by no other.
func (p *evidenceCheck) checkOnset(c *chronicle, index uint64) error {
	var due, next chain.Report
	if window := must(codec.Decode[chain.Report](c.entries[index])).Downtime; window != nil {
		opening := slices.IndexFunc(c.blocks[1:], func(b *block) bool { return b.Header.Time == window.FirstTime })
		due.Onset = p.onsetOf(c, window, uint64(opening+1))
	}
	if index+1 < uint64(len(c.entries)) {
		next = must(codec.Decode[chain.Report](c.entries[index+1]))
	}
	if !reflect.DeepEqual(due.Onset, next.Onset) {
		return fmt.Errorf("%v reports the onset %+v, where %+v is due", c, next.Onset, due.Onset)
	}
	return nil
}

// ownOutage returns the window that ended with a provider block's parent, and its onset. If an earlier window
// leaves its opening in doubt, it is the one that the penalty names, or else the newest.
func (p *evidenceCheck) ownOutage(name string, b *block) (window *chain.Downtime, onset *chain.Onset) {
	window = &chain.Downtime{Validator: name, Height: b.Header.Height - 1, ProviderHeight: b.Header.Height - 2}
	for _, opening := range stakemodel.Openings(window.Height, p.dutiesOf(b.ledger, name)) {
		window.FirstProviderHeight = opening - 1
		onset = p.onsetOf(b.ledger, window, opening)
		if onset != nil && slices.Contains(b.events, chain.Event{Kind: provider.EventProven, Subject: name + provenDowntime(p.stake.Liable(window, onset.ProviderHeight))}) {
			break
		}
	}
	return window, onset
}

func (p *evidenceCheck) judge(r report) error {
	if evidence := r.DoubleSign; evidence != nil {
		first, second, set := &evidence.First, &evidence.Second, r.scene.signersOf(evidence.First.Height)
		offender := set.Members()[first.Signer].Name
		if p.validatorNamed(offender).cheat == nil || first.Position != second.Position || first.Kind != second.Kind ||
			first.Block == second.Block || errors.Join(first.Verify(r.scene.domainOf(first.Statement), set), second.Verify(r.scene.domainOf(first.Statement), set)) != nil {
			return fmt.Errorf("it took false evidence against %s", offender)
		}
		p.stake.Convict(offender, provider.OffenceDoubleSign, r.scene.blocks[first.Height-1].Header.NextProviderHeight)
		return nil
	}
	if r.Onset != nil {
		p.stake.ConvictOfOnset(&r.Onset.Window, r.Onset.ProviderHeight)
		return nil
	}
	if !r.scene.wasAbsent(r.Downtime.Validator, r.Downtime.Height, p.plan.settings.DowntimeWindow) ||
		r.Downtime.ProviderHeight != r.scene.blocks[r.Downtime.Height].Header.ProviderHeight {
		return fmt.Errorf("it took a false report of downtime against %s", r.Downtime.Validator)
	}
	p.stake.ConvictOfDowntime(r.Downtime)
	return nil
}

// wasAbsent reports whether a validator attended under 5% of the last window of blocks that it had a seat for.
func (c *chronicle) wasAbsent(name string, last, window uint64) bool {
	var served, attended uint64
	for turn := c.blocks[last].turn; turn > 0 && served < window; turn-- {
		if index, seated := c.fullBlock(turn).signers.ByName(name); seated {
			if served++; c.fullBlock(turn + 1).body.Attendance.Has(index) {
				attended++
			}
		}
	}
	return served == window && 20*attended < window
}
