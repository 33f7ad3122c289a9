package engine

import "time"

// absentAfter is how long blocks must leave a validator out before it is called absent. One late vote is no news.
const absentAfter = 5 * time.Second

// absent names the validators that seem to be down. It informs people, and no rule depends on it.
//
// Blocks say who attends. A ledger that has stopped makes none, so there it goes by who answers this node.
func (e *Engine) absent() (names []string) {
	blocks := max(int(absentAfter/e.head.Settings.BlockInterval.Std()), 2)
	stopped := e.stalled()
	for seat, member := range e.height.set.Members() {
		missed := e.tallies.Missed(member.Name)
		silent := (stopped || missed > 0) && e.touch.IsSilent(seat, e.now())
		// While nothing is final, a validator that has come back cannot attend.
		if silent || missed >= blocks && (!stopped || !e.touch.WholeSet) {
			names = append(names, member.Name)
		}
	}
	return names
}
