package ledger

import (
	"fmt"
	"strconv"

	"harbor/app"
	"harbor/chain"
)

// A Migrator is a Role whose records change with the version of Harbor's rules.
type Migrator interface {
	// Migrate brings the role's records from version b.Rules−1 to b.Rules. It runs once for each
	// version, before Begin, in the block that moves. A ledger that starts on a version never runs it.
	Migrate(b *Block)
}

// QuorumRules returns the newest version of Harbor's rules that a quorum of set has, given what the
// validator in each seat has announced. A leader puts it in Offer.Rules, but only in round 0: a validator
// may announce a version and not vote for it, and that must cost no more than one round.
func QuorumRules(set *chain.Set, announced func(seat int) uint32) uint32 {
	for version := chain.NewestRules; version > chain.FirstRules; version-- {
		var power uint64
		for seat, member := range set.Members() {
			if announced(seat) >= version {
				power += member.Power
			}
		}
		if set.IsQuorum(power) {
			return version
		}
	}
	return chain.FirstRules
}

func checkRules(version uint32, height uint64) error {
	if version > chain.NewestRules {
		return fmt.Errorf("%w: block %d needs version %d of Harbor's rules, and this program has %d; install a newer release",
			ErrUnsupportedVersion, height, version, chain.NewestRules)
	}
	return nil
}

// moveRules puts the block, from its start, on the next version of the rules.
func (x *execution) moveRules() error {
	version := x.role.Rules + 1
	if err := checkRules(version, x.role.Number); err != nil {
		return err
	}
	if x.role.Rules == chain.FirstRules {
		x.room.setDefaultLimit(x.role.Ledger)
	}
	x.role.Rules, x.app.Rules = version, version
	app.SetRules(x.draft, version)
	x.body.Deliveries = append(x.body.Deliveries, chain.Delivery{})
	x.role.Emit(chain.Event{Kind: chain.EventRules, Subject: strconv.Itoa(int(version))})
	if role, migrates := x.rules.Role.(Migrator); migrates {
		role.Migrate(x.role)
	}
	return nil
}

// movesFrom returns by how many versions the offer moves a ledger that is on some rules.
func (o *Offer) movesFrom(rules uint32) int { return max(o.marks(), int(o.Rules)-int(rules)) }

// marks counts the marks of a move, which lead the deliveries of a stored block.
func (o *Offer) marks() (count int) {
	for count < len(o.Deliveries) && o.Deliveries[count].MovesRules() {
		count++
	}
	return count
}
