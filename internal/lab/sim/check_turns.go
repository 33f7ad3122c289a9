package sim

import (
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/provider"
	"harbor/internal/engine"
)

const (
	// Adversaries may lead this part of the blocks beyond their share, and so many more by luck.
	excessShare, excessBlocks = 0.1, 6
	// mostPassedBy is how many blocks with room may lack a transaction that an honest node holds.
	mostPassedBy = 20
	// A block of under roomyBytes has room, whatever its leader's machine affords.
	roomyBytes = 64 << 10
)

// turnsCheck holds one ledger to fair turns. It counts only blocks that were made while nothing but the
// adversaries was at fault, and goes by the votes that honest validators have sent, not by any attendance.
type turnsCheck struct {
	// underBlows means that an exam's fault is in force.
	underBlows bool
	// least is the least power that each honest validator has had, and most the most that all cheats have.
	// A schedule may go by any of the sets.
	least map[string]uint64
	most  uint64
	// led counts the cheats' blocks among those counted, and due what their share comes to.
	counted, led int
	due          float64
	// voted has, by name, the counted turns whose full block an honest validator sent its commit for.
	voted   map[string][]uint64
	waiting []waiting
	// read is how much of a consumer's outbox has been judged.
	read int
}

// A waiting order is one that an honest process has accepted.
type waiting struct {
	*order
	entry    *process
	passedBy int
}

// admit gives the engine a checked batch of orders, and notes those that it accepts.
func (p *process) admit(orders []*order, batch *engine.Batch) {
	p.engine.Admit(batch)
	for i, o := range orders {
		if t := &p.ledger.turns; p.isHonest() && batch.Admissions[i].Err == nil {
			t.waiting = append(t.waiting, waiting{order: o, entry: p})
		}
	}
}

func (w *world) checkTurns(b *block) error {
	if b.isQuick() {
		return nil
	}
	t := &b.ledger.turns
	if t.least == nil {
		t.least, t.voted = map[string]uint64{}, map[string][]uint64{}
		for _, member := range b.signers.Members() {
			t.least[member.Name] = member.Power
		}
	}
	var cheats uint64
	for _, v := range w.validators {
		var power uint64
		if seat, seated := b.signers.ByName(v.name); seated {
			power = b.signers.Members()[seat].Power
		}
		if t.least[v.name] = min(t.least[v.name], power); v.cheat != nil {
			cheats += power
		}
	}
	t.most = max(t.most, cheats)
	t.waiting = slices.DeleteFunc(t.waiting, func(o waiting) bool { return !o.isOpen() || o.entry.process != o.entry })
	// The last full block's commits have had a turn's time to be sent.
	parent := b.parent().lastFull()
	if parent.Header.Height == 0 || w.now < w.calmAt || t.underBlows || len(w.mesh.cuts)+len(w.mesh.sieves)+len(w.mesh.detours) > 0 {
		return t.checkReports(w, b)
	}
	voters, able := map[string]bool{}, t.most
	for _, vote := range b.ledger.ballots.byStatement[parent.Certificate.Statement] {
		name := parent.signers.Members()[vote.Signer].Name
		voters[name], able, t.voted[name] = true, able+t.least[name], append(t.voted[name], parent.turn)
	}
	if t.counted++; w.validatorNamed(b.Header.Leader).cheat != nil {
		t.led++
	}
	if t.due += float64(t.most) / float64(max(able, 1)); float64(t.led) > t.due+excessShare*float64(t.counted)+excessBlocks {
		return fmt.Errorf("adversaries led %d of %d blocks, and their share is %.0f", t.led, t.counted, t.due)
	}
	if err := t.checkWaits(b, voters); err != nil {
		return err
	}
	return t.checkReports(w, b)
}

func (t *turnsCheck) checkWaits(b *block, voters map[string]bool) error {
	bytes := 0
	for _, each := range b.ledger.blocks[b.parent().lastFull().Header.Height+1:] {
		for _, tx := range each.body.Txs {
			bytes += len(tx)
		}
	}
	for i := range t.waiting {
		if o := &t.waiting[i]; bytes < roomyBytes && o.entry.validator != nil && voters[o.entry.validator.name] {
			if o.passedBy++; o.passedBy > mostPassedBy {
				return fmt.Errorf("%v accepted transaction %v, and %d blocks with room have passed it by", o.entry, o.ID, o.passedBy)
			}
		}
	}
	return nil
}

// checkReports finds a report of downtime against an honest validator that voted for most of the window.
func (t *turnsCheck) checkReports(w *world, b *block) error {
	var reported []string
	c, window := b.ledger, w.plan.settings.DowntimeWindow
	for _, event := range b.events {
		if event.Kind == provider.OffenceDowntime && c.wasAbsent(event.Subject, b.Header.Height-1, window) {
			reported = append(reported, event.Subject)
		}
	}
	for ; !c.isProvider() && t.read < len(c.entries); t.read++ {
		if report, err := codec.Decode[chain.Report](c.entries[t.read]); err == nil && report.Downtime != nil {
			reported = append(reported, report.Downtime.Validator)
		}
	}
	for _, name := range reported {
		first, _ := slices.BinarySearch(t.voted[name], b.turn-min(window, b.turn))
		if votes := uint64(len(t.voted[name]) - first); 2*votes > window {
			return fmt.Errorf("%s is reported as down, though it is honest and voted for %d of the last %d blocks", name, votes, window)
		}
	}
	return nil
}

// adversaryShare returns the part of all final blocks that adversaries led.
func (w *world) adversaryShare() float64 {
	var led, all int
	for _, c := range w.ledgers {
		for _, b := range c.blocks[1:] {
			if all++; w.validatorNamed(b.Header.Leader).cheat != nil {
				led++
			}
		}
	}
	return float64(led) / float64(max(all, 1))
}
