package node

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJobsOfOneEventRunSideBySideAndOutsideTheHold(t *testing.T) {
	var mutex sync.Mutex
	j := &jobs{hold: func(event func()) {
		mutex.Lock()
		defer mutex.Unlock()
		event()
	}}
	const width, depth = 3, 4
	ended := 0
	var branch func(level int)
	branch = func(level int) {
		var siblings sync.WaitGroup
		siblings.Add(width)
		for range width {
			j.start(func() {
				j.hold(func() {})
				siblings.Done()
				siblings.Wait()
			}, func() {
				if ended++; level < depth {
					branch(level + 1)
				}
			})
		}
	}
	j.hold(func() { branch(1) })
	j.follow(func() { branch(1) })
	j.running.Wait()
	require.Equal(t, 2*(3+9+27+81), ended)
}
