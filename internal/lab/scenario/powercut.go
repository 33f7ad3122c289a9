package scenario

import (
	"time"

	"harbor/internal/host/devnet"
	"harbor/internal/lab/fault"
)

var powerCut = &Scenario{
	Name:            "power-cut",
	Summary:         "every node is killed at once under load, again and again, and every receipt stands",
	sizes:           Sizes{Validators: 4, Consumers: 3, Duration: 40 * time.Second},
	leastValidators: 1,
	prepare:         func(*devnet.Options, Sizes) {},
	play:            playPowerCut,
}

// playPowerCut leaves the receipts to the audit.
func playPowerCut(s *stage) error {
	if err := s.startLoad(); err != nil {
		return err
	}
	var slowest time.Duration
	for start := time.Now(); time.Since(start) < s.Duration; {
		// The cut falls anywhere within a block.
		if err := s.sleep(2*time.Second + time.Duration(s.rng.Int64N(int64(time.Second)))); err != nil {
			return err
		}
		s.say("killing and restarting every node")
		if err := s.inject((*fault.Devnet).Restart, fault.Selection{}); err != nil {
			return err
		}
		took, err := s.awaitWork(fault.Selection{})
		if err != nil {
			return err
		}
		slowest = max(slowest, took)
	}
	s.expectPace(slowest <= rejoinWithin, "after each of %d cuts every node had a new block within %v (bound: %v)", s.result.Faults, slowest, rejoinWithin)
	return s.expectCalm()
}
