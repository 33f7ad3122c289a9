package forward

import "harbor/chain"

// leastCarried is what a rider may send through its carrier, however small its share is.
func (f *Forwarder) leastCarried() int { return min(f.allowance.Spare/32, chain.MaxTxBytes) }

// MindCut has a rider's door count on no more than its share of each block, since no credit crosses a cut.
func (f *Forwarder) MindCut() {
	if f.Rider.Newest() != nil {
		f.Pool.SlowTo(float64(max(f.allowance.Share, f.leastCarried(), 1)) / f.Pace.Period().Seconds())
	}
}
