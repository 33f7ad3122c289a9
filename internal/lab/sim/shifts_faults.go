package sim

import (
	"fmt"
	"io"
	"slices"
	"time"
)

// RunStandbys is Run with a remote signer and a standby host for each honest validator. Every fault may hit either
// host, and more of them hit the signers.
func RunStandbys(seed uint64, trace io.Writer) Outcome {
	p := drawPlan(seed)
	// Both need a signer that stops with its node.
	p.faults = slices.DeleteFunc(p.faults, func(f fault) bool { return f.name == "lost signer" || f.name == "hostile node" })
	p.standbys, p.faults = true, append(p.faults, signerFaults...)
	w := newWorld(p, trace)
	w.storm()
	w.demandRecovery()
	recovered := w.now
	w.demand(func() error { return w.unmanned(recovered) })
	return Outcome{Counts: w.counts, Fingerprint: w.fingerprint, Violation: w.violation}
}

var signerFaults = []fault{
	{"crash of a remote signer", (*world).crashSigner},
	{"host cut from its signer", func(w *world) any { return w.cutFromSigners(w.victims()) }},
	{"signer cut off", func(w *world) any {
		r := pick(w.rng, w.remoteSigners...)
		return w.cutFromSigners([]*node{r.primary, r.standby})
	}},
}

func (w *world) crashSigner() any {
	r := pick(w.rng, w.remoteSigners...)
	if r.desk = nil; w.chance(0.5) {
		r.disk.Crash(w.rng)
	}
	w.later(r.start)
	return r
}

func (w *world) cutFromSigners(nodes []*node) any {
	for _, n := range nodes {
		if n.remote != nil {
			w.later(n.cutFromSigner())
		}
	}
	return nodes
}

func (n *node) cutFromSigner() (mend func()) {
	n.remote.cuts[n]++
	return func() { n.remote.cuts[n]-- }
}

// unmanned returns a signer none of whose hosts is on shift and has done its duty since some time.
func (w *world) unmanned(since time.Duration) error {
	isAtWork := func(n *node) bool { return n.process != nil && !n.process.standsBy() && n.process.lags(since) == nil }
	for _, r := range w.remoteSigners {
		if !isAtWork(r.primary) && !isAtWork(r.standby) {
			return fmt.Errorf("%v has no host at work", r)
		}
	}
	return nil
}
