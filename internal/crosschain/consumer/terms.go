package consumer

import (
	"harbor/app"
	"harbor/chain"
	"harbor/internal/ledger"
)

// TermsOf returns the terms that a consumer's state has for its next block. A node reads them into the
// proof of a query, so that a client can tell whether its own copy of the application is recent enough.
func TermsOf(state app.Reader, rules uint32) chain.Terms {
	return progressCell.Get(app.NewUnmeteredView(state, ledger.ConsumerNamespace, app.Moment{Rules: rules})).Terms
}

// LeaseEndOf returns the end of the lease in a consumer's state. It reads what TermsOf does.
func LeaseEndOf(state app.Reader, rules uint32) chain.Time {
	p := progressCell.Get(app.NewUnmeteredView(state, ledger.ConsumerNamespace, app.Moment{Rules: rules}))
	return p.leaseEnd()
}

// LeastWaitOf returns how long after its lease a consumer is retired at the soonest, whatever it has not heard of:
// the provider keeps every period that was in force at a block which the consumer has seen. It reads what TermsOf does.
func LeastWaitOf(state app.Reader, rules uint32) chain.Duration {
	p := progressCell.Get(app.NewUnmeteredView(state, ledger.ConsumerNamespace, app.Moment{Rules: rules}))
	if p.Retiring {
		// Its settings may be from after its retirement.
		return 0
	}
	return p.Settings.MaturityPeriod
}

// UpdatedAt returns the time of the provider block whose packet a consumer has last applied.
func UpdatedAt(state app.Reader, rules uint32) chain.Time {
	return progressCell.Get(app.NewUnmeteredView(state, ledger.ConsumerNamespace, app.Moment{Rules: rules})).P.Time
}

// leaseEnd counts provider time and never arrival time, so old packets fed slowly keep nothing alive.
func (p *progress) leaseEnd() chain.Time {
	end := p.P.Time.Add(p.Settings.TrustPeriod)
	if p.Retiring {
		return min(end, p.RetireAt)
	}
	return end
}
