package flow

import (
	"time"

	"harbor/internal/engine/pace"
)

// A brake holds back part of the cores that a node would offer, while heavy blocks take longer than they may. The Gauge
// cannot foresee that: in a large set most of a block's time is its leader's, helpers' and collectors' messages.
//
// Two blocks with time to spare undo a late one, so leaders with under a third of the turns cannot keep it on.
// A minority that can make every block miss its period has already taken the pace, and still leaves a quarter of the offer.
type brake struct {
	// held is the part that is not offered.
	held float64
}

const (
	mostHeld = 0.75
	// One block changes the offer by a factor between these.
	hardestStep, easingStep = 0.7, 1.2
)

// take takes a block that kept this node at work for one span, and was final another after its round began.
// It reports whether the offer must fall.
func (b *brake) take(work, took, period time.Duration) (tightens bool) {
	if isLight := work < period/16; isLight {
		took = 0
	}
	// Distance alone can fill a short period.
	allowed := max(period, 2*pace.LongestTrip) * 4 / 5
	step := min(max(allowed.Seconds()/max(took, shortestBusy).Seconds(), hardestStep), easingStep)
	b.held = min(max(1-(1-b.held)*step, 0), mostHeld)
	return step < 1
}
