package supervisor

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/supervisor/corewatch"
	"harbor/internal/sleep"
)

func TestABusyLedgerIsLentWhatTheOthersLeaveAndTakesItBackFromNobody(t *testing.T) {
	s, shares := new(fleet), make([]*coreShare, 4)
	for i := range shares {
		l := new(ledger)
		l.process, shares[i] = &process{unsent: sleep.NewBell()}, newCoreShare()
		s.ledgers = append(s.ledgers, l)
	}
	grants := func(foreign float64, uses ...float64) (parts []float64) {
		for i, used := range uses {
			shares[i].describe(used)
			s.ledgers[i].process.used.Store(shares[i].used.Load())
		}
		s.takeCores(corewatch.Reading{Cores: 8, Foreign: foreign})
		for i, used := range uses {
			shares[i].hear(s.ledgers[i].process.want.Machine)
			share, _ := shares[i].describe(used).Grant(used)
			parts = append(parts, math.Round(100*share/8))
		}
		return parts
	}
	require.Equal(t, []float64{25, 25, 25, 25}, grants(0, 0.1, 0.1, 0.1, 0.1))
	require.Equal(t, []float64{80, 25, 25, 25}, grants(0, 1.2, 0.1, 0.1, 0.1))
	require.Equal(t, []float64{25, 25, 25, 25}, grants(0, 1.2, 1.2, 1.2, 1.2))
	require.Equal(t, []float64{15, 15, 15, 15}, grants(3.2, 1.2, 1.2, 1.2, 1.2), "another program has the rest")
}
