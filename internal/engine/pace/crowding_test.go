package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNobodyGivesUpSoonerThanACrowdedMachineCanAnswer(t *testing.T) {
	p := New()
	usual := p.Patience()
	p.Crowding = usual / 2
	require.Equal(t, usual, p.Patience())
	p.Crowding = 8 * time.Second
	require.Equal(t, p.Crowding, p.Patience())
}
