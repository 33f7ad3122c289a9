package sim

import (
	"testing"
	"time"

	"harbor/chain"
)

func TestAHaltedConsumerResumesAfterEveryValidatorHasHadANewDisk(t *testing.T) {
	t.Parallel()
	p := calmPlan(4, 1)
	p.settings.TrustPeriod = 6 * chain.Second
	s := newScript(t, p)
	consumer := s.ledgers[1]
	s.grow(consumer, 3)
	consumer.relayCuts++
	s.await("the lease ends", func() bool { return consumer.nodes[0].process.engine.Status().Halted })
	for _, n := range consumer.nodes {
		n.cutPower()
		n.wipe()
		s.pass(10 * time.Second)
	}
	consumer.relayCuts--
	s.grow(consumer, 3)
	s.recovers()
}
