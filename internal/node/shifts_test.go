package node

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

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
		takeShift(rival)
		require.False(t, n.maySpeak(), "rule H3")
		succeed()
		require.Nil(t, n.signer)

		rival.Leave()
		<-line.pass
	}
	succeed()
	makesBlocks()
}

// A fickleLine loses its shift to a rival just before one of its requests.
type fickleLine struct {
	quietLine
	rival    *shift.Place
	requests atomic.Int64
	losesAt  int64
}

func (l *fickleLine) Call(call *shift.Call) (*shift.Answer, error) {
	if call.Request != nil && l.requests.Add(1) == l.losesAt {
		l.pass <- struct{}{}
		takeShift(l.rival)
		<-l.pass
	}
	return l.quietLine.Call(call)
}

func takeShift(rival *shift.Place) {
	for answer := new(shift.Answer); answer.Shift == 0; {
		answer, _ = rival.Call(&shift.Call{Beat: new(shift.Beat)})
	}
}

func TestANodeOutlivesAShiftThatEndsAsItBegins(t *testing.T) {
	for losesAt := int64(1); losesAt <= 4; losesAt++ {
		config := aloneConfig(t)
		opened, err := config.OpenSigner(nil)
		require.NoError(t, err)
		desk := &shift.Desk{Roster: shift.NewRoster(1), Signer: opened}
		line := &fickleLine{quietLine: quietLine{desk.Join("a", false), make(chan struct{}, 1)}, rival: desk.Join("b", true), losesAt: losesAt}
		config.OpenSigner, config.Shared = nil, line
		n, err := Start(config)
		require.NoError(t, err)
		// The rival says no more, so the shift comes back.
		for isLost := false; !isLost || n.shift == 0; {
			<-n.Done()
			require.ErrorIs(t, n.Err(), shift.ErrOver)
			isLost = line.requests.Load() >= losesAt
			n, err = n.Succeed()
			require.NoError(t, err, "request %d", losesAt)
		}
		require.Eventually(t, func() bool { return n.newest.Load().Height > 3 }, patience, poll)
		require.NoError(t, n.Close())
		require.NoError(t, opened.Close())
	}
}

func TestANodeGivesUpItsShiftWhileItsSupervisorIsFrozen(t *testing.T) {
	config := aloneConfig(t)
	opened, err := config.OpenSigner(nil)
	require.NoError(t, err)
	desk := &shift.Desk{Roster: shift.NewRoster(1), Signer: opened}
	line := quietLine{desk.Join("a", false), make(chan struct{}, 1)}
	config.OpenSigner, config.Shared = nil, line
	n, err := Start(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, n.Close()); require.NoError(t, opened.Close()) })
	succeed := func(meanwhile func()) {
		require.Eventually(t, func() bool { return !n.isRunning() }, patience, poll)
		require.ErrorIs(t, n.Err(), shift.ErrOver)
		meanwhile()
		n, err = n.Succeed()
		require.NoError(t, err)
	}
	succeed(func() {})
	line.pass <- struct{}{}
	succeed(func() { <-line.pass })
	from := n.newest.Load().Height
	require.Eventually(t, func() bool { return n.newest.Load().Height > from+3 }, patience, poll, "nobody took the shift, so it goes on")
}
