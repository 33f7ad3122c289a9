package forward

import "harbor/chain"

// leastCarried is what a rider may send through its carrier, however small its share is.
func (f *Forwarder) leastCarried() int { return min(f.allowance.Spare/32, chain.MaxTxBytes) }

// carriedQuota is small, since all riders' transactions cross the carrier's links twice.
func (f *Forwarder) carriedQuota() int { return max(f.allowance.Share, f.leastCarried()) }

// MindCut has a rider's door count on no more than that of each block.
func (f *Forwarder) MindCut() {
	if f.Rider.Newest() != nil {
		f.Pool.SlowTo(float64(max(f.carriedQuota(), 1)) / f.Pace.Period().Seconds())
	}
}
