package verdict

import (
	"bytes"
	"math"
	"math/big"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/lab/witness/record"
)

// slashDelay is the blocks from a ban to its slash.
const slashDelay = 5

// An offence is a proven double-sign: the provider block that carried it, and the P that it is charged on.
type offence struct{ carried, p uint64 }

func (b *block) proofs() (all []*chain.Evidence) {
	for _, delivery := range b.deliveries {
		if delivery.Evidence != nil {
			all = append(all, delivery.Evidence)
		}
	}
	for _, packet := range b.packets() {
		for _, entry := range packet.Entries {
			if report, err := codec.Decode[chain.Report](entry); err == nil && report.DoubleSign != nil {
				all = append(all, report.DoubleSign)
			}
		}
	}
	return all
}

// offences returns what the evidence in the provider's blocks proves, by validator and in order.
func (e *Evidence) offences(f *finding) map[string][]offence {
	proven, provider := map[string][]offence{}, e.provider()
	for _, b := range provider.blocks {
		for _, proof := range b.proofs() {
			var p uint64
			if anchor := proof.Anchor; anchor != nil && anchor.Header.Height == proof.First.Height {
				p = anchor.Header.ProviderHeight
			} else if anchor != nil {
				p = anchor.Header.NextProviderHeight
			}
			first, second, set := proof.First, proof.Second, e.sets[provider.setAfter(min(p, b.Height))]
			if int(first.Signer) >= len(set) || first.Kind != second.Kind || first.Position != second.Position || first.Block == second.Block {
				continue
			}
			domain, offender := chain.Domain{Network: b.Network, Ledger: proof.Ledger}, set[first.Signer]
			signedBoth := func(domain chain.Domain) bool {
				return signedBy(offender.Key, voteDigest(domain, first.Statement), first.Signature[:]) &&
					signedBy(offender.Key, voteDigest(domain, second.Statement), second.Signature[:])
			}
			if signedBoth(domain) || first.Kind == chain.KindPrepare && proof.Anchor != nil && signedBoth(boundTo(&proof.Anchor.Header, first.Height)) {
				f.saw("proofs of a double-sign")
				proven[offender.Name] = append(proven[offender.Name], offence{b.Height, p})
			}
		}
	}
	return proven
}

// heightsOf returns the provider blocks with an event of a kind about a validator, once for each event.
func (e *Evidence) heightsOf(kind, validator string) (heights []uint64) {
	for _, b := range e.provider().blocks {
		for _, event := range b.ownEvents() {
			if event.Kind == kind && event.Subject == validator {
				heights = append(heights, b.Height)
			}
		}
	}
	return heights
}

// penalties requires one ban and one exact slash for each validator that was made to double-sign, raised
// by any further offence, and nothing for any other. A run is far shorter than a downtime window, so no
// downtime may be punished.
func (e *Evidence) penalties(f *finding) {
	book, proven := e.stakeBook(), e.offences(f)
	e.judgeSubjects(book, f)
	for _, name := range book.founders {
		bans, slashes, offences := e.heightsOf("ban", name), e.heightsOf("slash", name), proven[name]
		if !slices.ContainsFunc(e.notesOf(record.NoteGuilty), func(n note) bool { return n.Validator == name }) {
			f.saw("honest validators")
			f.require(len(offences) == 0, "%s double-signed by itself", name)
			f.require(len(bans)+len(slashes)+len(e.heightsOf("slash_raised", name))+len(e.heightsOf("charge", name)) == 0, "%s was punished for nothing", name)
			continue
		}
		if !f.require(len(offences) > 0, "no evidence against %s reached the provider", name) {
			continue
		}
		ban := offences[0].carried
		f.require(slices.Equal(bans, []uint64{ban}), "%s was banned in blocks %v, not just in %d", name, bans, ban)
		if !f.require(slices.Equal(slashes, []uint64{ban + slashDelay}), "%s was slashed in blocks %v, not just in %d", name, slashes, ban+slashDelay) {
			continue
		}
		f.saw("slashes")
		stages := e.stagesOf(book, name, offences)
		var graver, raises []uint64
		for i, s := range stages[1:] {
			if !s.byPeaks {
				graver = append(graver, s.carried)
			}
			if !s.byPeaks || e.slashOn(book.liable(name, s.ps)) > e.slashOn(book.liable(name, stages[i].ps)) {
				f.saw("raises")
				raises = append(raises, s.carried+slashDelay)
			}
		}
		proofs, fixes := e.heightsOf("graver_offence", name), e.heightsOf("slash_raised", name)
		f.require(slices.Equal(proofs, graver) && slices.Equal(fixes, raises), "the slash of %s was raised in blocks %v, not in %v", name, fixes, raises)
		e.judgeSlash(book, name, stages, f)
	}
}

// A stage is a slash or a raise, which comes slashDelay after the block that carried its first proof.
type stage struct {
	carried uint64
	// ps are the heights whose stake it is charged on: byPeaks all that are proven so far, and before version
	// 3 of the rules the worst one.
	ps      []uint64
	byPeaks bool
}

func (e *Evidence) stagesOf(book *stakeBook, name string, offences []offence) []stage {
	byPeaks := func(height uint64) bool {
		return e.provider().at(min(height, e.provider().height())).rules >= chain.FairRules
	}
	first := offences[0]
	stages := []stage{{first.carried, []uint64{first.p}, byPeaks(first.carried + slashDelay)}}
	for _, o := range offences {
		last := &stages[len(stages)-1]
		inTime, worst := o.carried <= last.carried+slashDelay, &last.ps[len(last.ps)-1]
		stake, charged := book.stake(name, o.p), book.stake(name, *worst)
		switch {
		case slices.Contains(last.ps, o.p):
		case byPeaks(o.carried) && inTime:
			last.ps = append(last.ps, o.p)
		case byPeaks(o.carried):
			stages = append(stages, stage{o.carried, append(slices.Clone(last.ps), o.p), true})
		case inTime:
			if stake > charged || stake == charged && o.p < *worst {
				*worst = o.p
			}
		case e.provider().at(o.carried).rules >= chain.AssetRules && stake-charged > charged/10:
			stages = append(stages, stage{o.carried, []uint64{o.p}, false})
		}
	}
	return stages
}

// peak returns the most that a holding had gained since the founding, after any of some provider blocks.
func (s *stakeBook) peak(h holding, ps []uint64) int64 {
	most := int64(math.MinInt64)
	for _, p := range ps {
		most = max(most, s.bonded.at(h, p))
	}
	return most
}

// liable adds up the most that each of a validator's holders had after any of some provider blocks.
func (s *stakeBook) liable(validator string, ps []uint64) int64 {
	sum := s.founding[validator]
	for h := range s.bonded {
		if h.validator == validator {
			sum += s.peak(h, ps)
		}
	}
	return sum
}

// judgeSubjects requires that each event of a penalty names what it should. The other checks look events
// up by their subject, and would pass over one that names nothing.
func (e *Evidence) judgeSubjects(book *stakeBook, f *finding) {
	for _, b := range e.provider().blocks {
		for _, event := range b.ownEvents() {
			switch event.Kind {
			case "ban", "slash", "graver_offence", "slash_raised", "charge", "charged_bond":
				f.require(slices.Contains(book.founders, event.Subject), "the %s of %q in provider block %d names no validator", event.Kind, event.Subject, b.Height)
			case "charged_exit":
				f.saw("charged withdrawals")
				_, _, ok := book.withdrawal(event)
				f.require(ok, "the charged_exit of %q in provider block %d names no withdrawal of %v", event.Subject, b.Height, event.From)
			}
		}
	}
}

// slashOn returns the double-sign fraction of a stake, rounded down.
func (e *Evidence) slashOn(stake int64) int64 {
	product := new(big.Int).Mul(big.NewInt(stake), big.NewInt(int64(e.provider().genesis.Settings.DoubleSignSlash)))
	return product.Div(product, big.NewInt(1_000_000)).Int64()
}

// takings are what the provider's blocks have done about one offender.
type takings struct {
	fixed, charged, taken, unburned int64
	charges                         map[chain.Address]int64
}

func (e *Evidence) takingsThrough(height uint64, offender string) takings {
	t := takings{charges: map[chain.Address]int64{}}
	for _, b := range e.provider().blocks[:height] {
		charging := ""
		for _, event := range b.ownEvents() {
			amount := int64(event.Amount)
			switch event.Kind {
			case "slash", "slash_raised":
				if event.Subject == offender {
					t.fixed += amount
				}
			case "charge":
				if charging = event.Subject; charging == offender {
					t.charges[event.From] += amount
					t.charged += amount
				}
				t.unburned += amount
			case "charged_bond", "charged_exit":
				if charging == offender {
					t.taken += amount
				}
			case chain.EventBurn:
				t.unburned -= amount
			}
		}
	}
	return t
}

// judgeSlash requires the whole of each stage before the next, as in any run as small as the witness's.
func (e *Evidence) judgeSlash(book *stakeBook, offender string, stages []stage, f *finding) {
	var before takings
	var swept []uint64
	for i, stage := range stages {
		end := e.provider().height()
		if i+1 < len(stages) {
			end = stages[i+1].carried
		}
		t, want := e.takingsThrough(end, offender), e.slashOn(book.liable(offender, stage.ps))
		f.require(t.fixed == want && t.charged == want && t.taken == want && t.unburned == 0,
			"the slash of %s at P %v should be %d: %d was fixed, %d charged, %d taken, and %d not burned",
			offender, stage.ps, want, t.fixed, t.charged, t.taken, t.unburned)
		e.judgeShares(book, offender, stage, swept, before.charges, t.charges, f)
		before, swept = t, stage.ps
	}
}

// judgeShares is exact if the book knows every holder. Otherwise a share may be rounded either way. Each pays
// for the rise in its peak since the heights that were swept before. Under version 2 of the rules a raise may
// take a holder only as far as its share, and how it is spread within that is not judged.
func (e *Evidence) judgeShares(book *stakeBook, offender string, s stage, swept []uint64, earlier, charges map[chain.Address]int64, f *finding) {
	holders := slices.Clone(e.setup.Accounts)
	if e.setup.OwnNetwork {
		holders = append(holders, book.operators[offender])
		for h := range book.bonded {
			holders = append(holders, h.account)
		}
	}
	slices.SortFunc(holders, func(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) })
	var total int64
	further := s.byPeaks && len(swept) > 0
	if further {
		total = book.liable(offender, swept)
	}
	for _, holder := range slices.Compact(holders) {
		h := holding{holder, offender}
		held := book.peak(h, s.ps)
		if holder == book.operators[offender] {
			held += book.founding[offender]
		}
		rise := held
		if further {
			rise = book.peak(h, s.ps) - book.peak(h, swept)
		}
		least := e.slashOn(total+rise) - e.slashOn(total)
		most := least
		if total += rise; !e.setup.OwnNetwork && rise > 0 {
			least, most = e.slashOn(rise), e.slashOn(rise)+1
		}
		if further {
			least, most = earlier[holder]+least, earlier[holder]+most
		} else if len(earlier) > 0 {
			least, most = earlier[holder], max(most, earlier[holder])
		}
		if held > 0 {
			f.saw("holders' shares")
		}
		f.require(least <= charges[holder] && charges[holder] <= most, "%v held %d with %s and paid %d, not %d to %d", holder, held, offender, charges[holder], least, most)
	}
}
