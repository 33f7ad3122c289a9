package server

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
)

func readAsManyAsAsked(request pageRequest) ([]*harborv1.EncodedBlock, error) {
	return make([]*harborv1.EncodedBlock, request.count), nil
}

func TestAPageThatWasReadAheadGoesOnceToItsOwnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ahead, workers, request := new(readAhead), newWorkers(1), pageRequest{from: 5, count: 3}
		ahead.start(workers, request, readAsManyAsAsked)
		require.Nil(t, ahead.take(pageRequest{from: 5, count: 3, withBody: true}))
		require.Len(t, ahead.take(request), 3)
		require.Nil(t, ahead.take(request))

		synctest.Wait()
		ahead.start(workers, request, func(pageRequest) ([]*harborv1.EncodedBlock, error) { return nil, errors.New("damaged") })
		require.Nil(t, ahead.take(request))
		synctest.Wait()
		require.True(t, workers.TryGo(func() {}))
	})
}

func TestReadingAheadTakesOnlyAnIdleWorkerAndHoldsOnePageBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ahead, workers := new(readAhead), newWorkers(1)
		first, second := pageRequest{from: 1, count: 1}, pageRequest{from: 2, count: 1}
		busy := make(chan struct{})
		workers.TryGo(func() { <-busy })
		ahead.start(workers, first, readAsManyAsAsked)
		require.Nil(t, ahead.take(first))
		close(busy)
		synctest.Wait()

		ahead.start(workers, first, readAsManyAsAsked)
		synctest.Wait()
		ahead.start(workers, second, readAsManyAsAsked)
		require.Nil(t, ahead.take(second))
		time.Sleep(keepAhead + time.Millisecond)
		require.Nil(t, ahead.take(first))
	})
}
