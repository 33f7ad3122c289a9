package supervisor

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/sleep"
)

func TestABusyLedgerIsLentWhatTheOthersLeaveAndTakesItBackFromNobody(t *testing.T) {
	s, shares := new(fleet), make([]*coreShare, 4)
	for i := range shares {
		l := new(ledger)
		l.process, shares[i] = &process{unsent: sleep.NewBell()}, newCoreShare()
		s.ledgers = append(s.ledgers, l)
	}
	grants := func(uses ...float64) (parts []float64) {
		for i, used := range uses {
			shares[i].grant(used)
			s.ledgers[i].process.used.Store(shares[i].used.Load())
		}
		s.shareCores()
		for i, used := range uses {
			shares[i].hear(s.ledgers[i].process.want.Machine)
			parts = append(parts, math.Round(100*shares[i].grant(used)/float64(runtime.GOMAXPROCS(0))))
		}
		return parts
	}
	require.Equal(t, []float64{25, 25, 25, 25}, grants(0.1, 0.1, 0.1, 0.1))
	require.Equal(t, []float64{80, 25, 25, 25}, grants(1.2, 0.1, 0.1, 0.1))
	require.Equal(t, []float64{25, 25, 25, 25}, grants(1.2, 1.2, 1.2, 1.2))
}
