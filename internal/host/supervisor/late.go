package supervisor

import (
	"context"
	"time"

	"harbor/chain"
	"harbor/client/staking"
)

// warnOfLate tells the operator of each consumer that will hold up all withdrawals unless it returns or is
// voted out. It returns how long to wait before the next look.
func (s *supervisor) warnOfLate(ctx context.Context) (pause time.Duration) {
	c, err := s.connect()
	if err != nil {
		return 0
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*askTimeout)
	defer cancel()
	ledgers, err := staking.Ledgers(ctx, c.Provider())
	if err != nil {
		return 0
	}
	pause = s.lookEvery()
	for _, listed := range ledgers {
		if advice := listed.Advice(chain.TimeOf(time.Now())); advice != "" {
			pause = max(pause, warnInterval)
			s.Log.Error("WITHDRAWALS AT RISK: "+advice, "ledger", listed.Name)
		}
	}
	return pause
}
