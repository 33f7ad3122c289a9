package sim

import (
	"slices"
	"time"

	"harbor/chain"
	"harbor/internal/consensus/schedule"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/stakemodel"
	"harbor/internal/ledger"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/p2p/wire"
)

// usurp leaves out every transaction, and from the attendance whoever stands between the cheats and a
// coming turn. It asks the product's own schedule what would come of that.
func usurp(w *world, v *validator) cheat {
	return carefulForger(v, func(offer *ledger.Offer, head *ledger.Head) {
		offer.Txs = nil
		r := w.newRecord(head)
		for ahead := range schedule.Horizon {
			for r.leaveOut(r.leaderAfter(v.name, ahead)) {
			}
		}
		offer.Attendance = r.certificate()
	})
}

// frame tries to make honest validators look dead. It leaves the same ones out of every attendance, keeps
// its block from the next leader so that one starts late, skips every honest leader's round at once, and
// neither helps nor votes in it.
func frame(w *world, v *validator) cheat {
	forge := carefulForger(v, func(offer *ledger.Offer, head *ledger.Head) {
		r := w.newRecord(head)
		for _, victim := range w.validators {
			r.leaveOut(victim.name)
		}
		offer.Attendance, offer.Txs = r.certificate(), nil
		for _, o := range slices.Backward(w.traffic.orders) {
			if o.ledger == r.ledger && o.isOpen() && len(offer.Txs) < mostForgedTxs {
				offer.Txs = append(offer.Txs, o.Tx)
			}
		}
	})
	for _, n := range v.nodes {
		var skipped chain.Position
		w.every(20*time.Millisecond, func() {
			if !n.isAwake() {
				return
			}
			at, isHonest := n.process.honestRound()
			if _, seated := n.process.engine.Head().NextSigners.ByName(v.name); seated && isHonest && at != skipped {
				skipped = at
				skip := &wire.Vote{Vote: n.ledger.signAs(v, chain.Statement{Kind: chain.KindSkip, Position: at})}
				for _, e := range n.process.ends {
					if e.far.owner.isHonest() {
						e.post(&wire.Message{Vote: skip})
					}
				}
			}
		})
	}
	return func(e *end, m *wire.Message) bool {
		at, isHonest := e.owner.honestRound()
		switch to := e.far.owner; {
		case !to.isHonest():
		case m.Candidate != nil || m.Block != nil:
			return true
		case isHonest:
			return m.Shard != nil || m.Certificate != nil || castsVote(m, chain.KindPrepare)
		case to.validator != nil && to.validator.name == leaderOf(e.owner.engine.Head().Schedule(1), 0):
			// Its commit invites requests that it will not answer, and without it there may be no quorum.
			return !castsVote(m, chain.KindCommit) || at.Height%2 == 0
		}
		return forge(e, m)
	}
}

// honestRound returns the round that a process is in, and whether its leader is honest.
func (p *process) honestRound() (at chain.Position, isHonest bool) {
	at = chain.Position{Height: p.engine.Head().Height + 1, Round: p.engine.Status().Round}
	return at, p.world.validatorNamed(leaderOf(p.schedule(), at.Round)).cheat == nil
}

// mostForgedTxs keeps a forgery's two parts within the size of a message.
const mostForgedTxs = 24

func leaderOf(s *schedule.Schedule, round uint32) string {
	return s.Set().Members()[s.Leader(round)].Name
}

// A record is the attendance that a cheat is choosing, from every commit that has been sent to anyone.
type record struct {
	ledger *chronicle
	head   *ledger.Head
	// honest are the commits that it may still leave out.
	honest, cheats []chain.Vote
}

func (w *world) newRecord(head *ledger.Head) *record {
	r := &record{ledger: w.ledgers[head.Domain.Ledger], head: head}
	if head.Height == 0 {
		return r
	}
	commit := r.ledger.blocks[head.LastFull().Height].Certificate.Statement
	r.honest = slices.Clone(r.ledger.ballots.byStatement[commit])
	for _, member := range head.FullSigners().Members() {
		if v := w.validatorNamed(member.Name); v.cheat != nil {
			r.cheats = append(r.cheats, r.ledger.signAs(v, commit))
		}
	}
	return r
}

// leaveOut drops an honest validator's commit if a quorum remains, and reports whether it did.
func (r *record) leaveOut(name string) bool {
	set := r.head.FullSigners()
	kept := slices.DeleteFunc(slices.Clone(r.honest), func(vote chain.Vote) bool { return set.Members()[vote.Signer].Name == name })
	var power uint64
	for _, vote := range slices.Concat(kept, r.cheats) {
		power += set.Members()[vote.Signer].Power
	}
	if len(kept) == len(r.honest) || !set.IsQuorum(power) {
		return false
	}
	r.honest = kept
	return true
}

func (r *record) certificate() *chain.Certificate {
	if r.head.Height == 0 {
		return nil
	}
	return new(chain.NewCertificate(r.head.FullSigners(), slices.Concat(r.honest, r.cheats)))
}

// leaderAfter returns who would come first at a later height, if a builder's block had this attendance.
func (r *record) leaderAfter(builder string, ahead int) string {
	next := *r.head
	next.Height, next.Absent = next.Height+1, nil
	if attendance := r.certificate(); attendance != nil {
		for seat, member := range r.head.FullSigners().Members() {
			if !attendance.Has(seat) {
				next.Absent = append(next.Absent, member.Name)
			}
		}
	}
	if next.Rota != nil {
		next.Rota = next.Rota.Next(schedule.Block{
			Height: r.head.NextTurn(), Parent: r.head.Hash, Leader: builder, Absent: next.Absent, Signers: next.NextSigners, Next: next.NextSigners,
		})
	}
	return leaderOf(next.Schedule(ahead), 0)
}

// shareOutCheats gives the power of adversaries that want many names to as many as a third of the seats,
// evenly. A stake mover's are spread through the alphabet, and the others' are side by side.
func (p *plan) shareOutCheats() {
	first := slices.IndexFunc(p.validators, func(v validatorPlan) bool { return v.adversary == manyNames || v.adversary == stakeMover })
	if first < 0 {
		return
	}
	kind, count := p.validators[first].adversary, len(p.validators)/3
	var theirs, others, left uint64
	for i := range p.validators {
		v := &p.validators[i]
		if v.adversary == kind {
			theirs += v.ceiling
		} else {
			others += v.ceiling
		}
		if v.adversary = ""; kind == manyNames && i >= 1 && i <= count || kind == stakeMover && i%3 == 1 && i < 3*count {
			v.adversary = kind
		} else {
			left += v.ceiling
		}
	}
	for i := range p.validators {
		if v := &p.validators[i]; v.adversary == kind {
			v.ceiling = max(left*theirs/others/uint64(count), ownStake)
			v.delegated = v.ceiling - ownStake
		}
	}
}

// fundsOf returns what an account starts with. Redelegated stake must rest before it moves again, so the
// users behind stake movers are rich enough to bond anew at each move.
func (p *plan) fundsOf(name string) uint64 {
	if p.costs != nil && slices.Contains(users, name) && slices.ContainsFunc(p.validators, func(v validatorPlan) bool { return v.adversary == stakeMover }) {
		return 1000 * funds
	}
	return funds
}

// moveStake moves what users have delegated to the cheats, before each of the provider's blocks, to a name
// that would then lead the next. Its own blocks hold nothing but those moves.
func moveStake(w *world, v *validator) cheat {
	var movedAt uint64
	w.every(50*time.Millisecond, func() {
		n := v.nodes[chain.ProviderID]
		// Outside an exam the users move this stake themselves, within the fault budget.
		if w.plan.costs == nil || !n.isAwake() || w.provider().height() == movedAt || n.process.head != w.provider().height() {
			return
		}
		movedAt = w.provider().height()
		to := w.bestName(n.process.engine.Head())
		for _, user := range users {
			held := w.stake.Bonded(stakemodel.Position{Holder: ledgertest.Address(user), Validator: v.name})
			if to != "" && to != v.name && held > 0 {
				w.submit(w.sign(w.provider(), user, "", 2*chain.Second,
					provider.Undelegate.With(provider.StakeChange{Validator: v.name, Amount: held}),
					provider.Delegate.With(provider.StakeChange{Validator: to, Amount: held})))
			}
		}
	})
	return carefulForger(v, func(offer *ledger.Offer, head *ledger.Head) {
		r := w.newRecord(head)
		offer.Attendance, offer.Txs = r.certificate(), nil
		for _, o := range w.traffic.orders {
			if o.ledger == r.ledger && o.Operations[0].Kind == provider.Undelegate.Kind() && o.isOpen() {
				offer.Txs = append(offer.Txs, o.Tx)
			}
		}
	})
}

// bestName returns a stake mover that would lead the height after next if it had all their delegations.
func (w *world) bestName(head *ledger.Head) string {
	members, spare := slices.Clone(head.NextSigners.Members()), uint64(0)
	var seats []int
	for seat, member := range members {
		if w.validatorNamed(member.Name).adversary == stakeMover && member.Power >= ownStake {
			seats, spare, members[seat].Power = append(seats, seat), spare+member.Power-ownStake, ownStake
		}
	}
	// Where several would do, or none, it takes another each time.
	var fallback string
	for i := range seats {
		seat, next := seats[(i+int(head.Height))%len(seats)], *head
		members[seat].Power += spare
		next.NextSigners, fallback = must(chain.NewSet(members)), members[seat].Name
		if members[seat].Power -= spare; w.validatorNamed(leaderOf(next.Schedule(1), 0)).cheat != nil {
			break
		}
	}
	return fallback
}
