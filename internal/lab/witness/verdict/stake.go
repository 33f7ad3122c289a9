package verdict

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"harbor/chain"
	"harbor/internal/lab/witness/record"
)

// A holding is one account's stake with one validator.
type holding struct {
	account   chain.Address
	validator string
}

// stakeBook follows all stake through the provider's history: by the signed operations, and by the
// events of slashes and payouts, which the checks of those judge.
type stakeBook struct {
	stakes journal[string, int64]
	bonded journal[holding, int64]
	// left is all that was ever undelegated, and settled all of that since paid or slashed.
	left, settled journal[holding, int64]
	// cuts are what slashes took from withdrawals, dated by the withdrawal.
	cuts     map[holding][]dated[int64]
	barred   journal[string, bool]
	departed journal[string, bool]
	// founders include those who registered later, whose founding stake is 0.
	founders  []string
	operators map[string]chain.Address
	// founding is each founder's stake at the genesis. The journals hold only what changed since.
	founding map[string]int64
}

func (s *stakeBook) stake(validator string, height uint64) int64 {
	return s.founding[validator] + s.stakes.at(validator, height)
}

// payable is what is due for all that left by a height.
func (s *stakeBook) payable(h holding, through uint64) int64 {
	due := s.left.at(h, through)
	for _, cut := range s.cuts[h] {
		if cut.height <= through {
			due -= cut.value
		}
	}
	return due
}

func (s *stakeBook) bond(h holding, height uint64, amount int64) {
	credit(s.stakes, h.validator, height, amount)
	credit(s.bonded, h, height, amount)
}

func (e *Evidence) stakeBook() *stakeBook {
	s := &stakeBook{
		stakes: journal[string, int64]{}, barred: journal[string, bool]{}, bonded: journal[holding, int64]{},
		left: journal[holding, int64]{}, settled: journal[holding, int64]{}, departed: journal[string, bool]{},
		cuts: map[holding][]dated[int64]{}, founding: map[string]int64{}, operators: map[string]chain.Address{},
	}
	for _, b := range e.provider().blocks {
		for index, tx := range b.txs {
			if b.results[index].Failure == "" {
				s.applyOperations(tx, b.Height)
			}
		}
		for _, event := range b.ownEvents() {
			s.applyEvent(event, b.Height)
		}
	}
	for _, member := range e.provider().genesis.Validators {
		s.found(member.Name, member.Operator, int64(member.Power))
	}
	// The genesis lists no standby, so the first answer that does is taken on trust, and tests the rest.
	for _, r := range e.reads {
		var roster record.Roster
		if r.name == "validators" && json.Unmarshal([]byte(r.answer), &roster) == nil {
			for _, v := range roster.Validators {
				s.found(v.Name, v.Operator, int64(v.Stake)-s.stakes.at(v.Name, r.height))
			}
		}
	}
	return s
}

func (s *stakeBook) found(name string, operator chain.Address, stake int64) {
	if _, known := s.founding[name]; !known {
		s.founders, s.founding[name], s.operators[name] = append(s.founders, name), stake, operator
	}
}

func (s *stakeBook) applyOperations(tx *chain.Tx, height uint64) {
	for _, operation := range tx.Operations {
		switch operation.Kind {
		case "register":
			entry := arguments[record.Registration](operation)
			s.found(entry.Name, tx.Sender, 0)
			s.bond(holding{tx.Sender, entry.Name}, height, int64(entry.Stake))
		case "leave":
			s.departed.set(arguments[record.Departure](operation).Validator, height, true)
		case "delegate":
			change := arguments[record.StakeChange](operation)
			s.bond(holding{tx.Sender, change.Validator}, height, int64(change.Amount))
		case "undelegate":
			change := arguments[record.StakeChange](operation)
			s.bond(holding{tx.Sender, change.Validator}, height, -int64(change.Amount))
			credit(s.left, holding{tx.Sender, change.Validator}, height, int64(change.Amount))
		case "redelegate":
			move := arguments[record.Redelegation](operation)
			s.bond(holding{tx.Sender, move.Validator}, height, -int64(move.Amount))
			s.bond(holding{tx.Sender, move.To}, height, int64(move.Amount))
		}
	}
}

func (s *stakeBook) applyEvent(event chain.Event, height uint64) {
	switch event.Kind {
	case "charged_bond":
		s.bond(holding{event.From, event.Subject}, height, -int64(event.Amount))
	case "charged_exit":
		// The check of penalties fails one that names no withdrawal.
		if h, left, ok := s.withdrawal(event); ok {
			credit(s.settled, h, height, int64(event.Amount))
			s.cuts[h] = append(s.cuts[h], dated[int64]{left, int64(event.Amount)})
		}
	case "payout":
		credit(s.settled, holding{event.To, event.Subject}, height, int64(event.Amount))
	case "ban":
		s.barred.set(event.Subject, height, true)
	}
}

// withdrawal finds the one that a charged_exit names, by its validator and the block in which it left.
func (s *stakeBook) withdrawal(event chain.Event) (h holding, left uint64, ok bool) {
	validator, _, _ := strings.Cut(event.Subject, "/")
	h = holding{event.From, validator}
	for _, exit := range s.left[h] {
		if event.Subject == fmt.Sprintf("%s/%d", validator, exit.height) {
			return h, exit.height, true
		}
	}
	return h, 0, false
}

// powerIsStake requires that each of the provider's sets is the validators with the most stake that are neither
// banned nor gone, and that every answer about stake agrees with the book.
func (e *Evidence) powerIsStake(f *finding) {
	book, provider := e.stakeBook(), e.provider()
	for _, b := range provider.blocks {
		f.require(b.Signers == provider.setAfter(b.Height-1), "provider block %d is signed by another set than its parent named", b.Height)
		if b.Signers != b.NextSigners {
			f.saw("changes of the set")
		}
		book.judgeSet(e.sets[b.Signers], b.Height-1, provider.genesis.Settings.MaxValidators, f)
	}
	for _, r := range e.reads {
		switch r.name {
		case "validators":
			f.saw("lists of stakes")
			var roster record.Roster
			f.require(json.Unmarshal([]byte(r.answer), &roster) == nil, "%v listed no validators", r.source)
			for _, v := range roster.Validators {
				banned, departed := book.barred.at(v.Name, r.height), book.departed.at(v.Name, r.height)
				f.require(int64(v.Stake) == book.stake(v.Name, r.height) && (v.Status == "banned") == banned && (v.Status == "left") == (departed && !banned),
					"%v showed %s as %s with %d at %d; the book has %d", r.source, v.Name, v.Status, v.Stake, r.height, book.stake(v.Name, r.height))
			}
		case "stake":
			f.saw("accounts' stakes")
			book.judgeAccount(r, f)
		}
	}
}

func (s *stakeBook) judgeSet(members []chain.Validator, after, seats uint64, f *finding) {
	weakest := int64(math.MaxInt64)
	for _, m := range members {
		f.require(int64(m.Power) == s.stake(m.Name, after), "after provider block %d, %s has power %d and stake %d", after, m.Name, m.Power, s.stake(m.Name, after))
		f.require(!s.barred.at(m.Name, after), "after provider block %d, %s is banned and has a seat", after, m.Name)
		f.require(!s.departed.at(m.Name, after), "after provider block %d, %s has left and has a seat", after, m.Name)
		weakest = min(weakest, int64(m.Power))
	}
	if uint64(len(members)) < seats {
		weakest = 0
	}
	f.require(uint64(len(members)) <= seats, "after provider block %d the set has %d members", after, len(members))
	for _, name := range s.founders {
		seated := slices.ContainsFunc(members, func(m chain.Validator) bool { return m.Name == name })
		isOut := s.barred.at(name, after) || s.departed.at(name, after)
		f.require(seated || isOut || s.stake(name, after) <= weakest, "after provider block %d, %s lacks the seat that its stake earns", after, name)
	}
}

func (s *stakeBook) judgeAccount(r read, f *finding) {
	type entries []struct {
		Validator string
		Amount    int64
	}
	var answer struct{ Delegations, Withdrawals entries }
	f.require(json.Unmarshal([]byte(r.answer), &answer) == nil, "%v showed no stake", r.source)
	sum := func(list entries, validator string) (total int64) {
		for _, entry := range list {
			if entry.Validator == validator {
				total += entry.Amount
			}
		}
		return total
	}
	for _, name := range s.founders {
		h := holding{r.question.Account, name}
		bonded, waiting := s.bonded.at(h, r.height), s.left.at(h, r.height)-s.settled.at(h, r.height)
		f.require(sum(answer.Delegations, name) == bonded && sum(answer.Withdrawals, name) == waiting,
			"%v showed other stake of %v with %s at %d than %d bonded and %d waiting", r.source, h.account, name, r.height, bonded, waiting)
	}
}
