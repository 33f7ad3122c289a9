package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/signer/shift"
)

// A quietLine holds back a node's beats while pass is full, so that the node learns nothing of a change.
type quietLine struct {
	*shift.Place
	pass chan struct{}
}

func (l quietLine) Call(call *shift.Call) (*shift.Answer, error) {
	if call.Beat != nil {
		l.pass <- struct{}{}
		defer func() { <-l.pass }()
	}
	return l.Place.Call(call)
}

func (quietLine) Close() error { return nil }

func TestANodeGoesOnAndOffShiftWithoutLoadingItsStateAgain(t *testing.T) {
	config := aloneConfig(t)
	opened, err := config.OpenSigner(nil)
	require.NoError(t, err)
	desk := &shift.Desk{Roster: shift.NewRoster(1), Signer: opened}
	line := quietLine{desk.Join("a", false), make(chan struct{}, 1)}
	config.OpenSigner, config.Shared = nil, line
	n, err := Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()); require.NoError(t, opened.Close()) })
	require.NoError(t, os.Remove(config.FirstState))
	succeed := func() {
		<-n.Done()
		require.ErrorIs(t, n.Err(), shift.ErrOver)
		snapshots, _ := filepath.Glob(filepath.Join(config.Dir, "state-0*"))
		for _, path := range snapshots {
			_ = os.Remove(path)
		}
		n, err = n.Succeed()
		require.NoError(t, err)
	}
	makesBlocks := func() {
		from := n.newest.Load().Height
		require.Eventually(t, func() bool { return n.newest.Load().Height > from+3 }, patience, poll)
	}

	for range 2 {
		succeed()
		makesBlocks()

		line.pass <- struct{}{}
		rival := desk.Join("b", true)
		for answer := new(shift.Answer); answer.Shift == 0; {
			answer, _ = rival.Call(&shift.Call{Beat: new(shift.Beat)})
		}
		require.False(t, n.maySpeakTo([]chain.PublicKey{{1}}), "rule H3")
		succeed()
		require.Nil(t, n.signer)

		rival.Leave()
		<-line.pass
	}
	succeed()
	makesBlocks()
}
