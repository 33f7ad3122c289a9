package load

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/history"
	"harbor/internal/sleep"
)

// maxStories bounds the stories that wait for their next act. Beyond it, one just ends.
const maxStories = 1 << 16

// A driver runs the load of one ledger.
type driver struct {
	run      *Run
	target   Target
	senders  []carrier
	entries  popularity
	stories  chan story
	inFlight atomic.Int64
	// samples are ids to ask nodes about once they have expired.
	samples chan chain.TxID

	mutex   sync.Mutex
	figures *figures.Ledger
	// seen holds each block once. Two at one height would both be recorded, for the audit to find.
	seen map[chain.Header]bool
	last *chain.Header
	// signedWith is the highest P that was seen to sign.
	signedWith uint64
	sampledAt  time.Time
	// timedSlot is that of the last transfer from this ledger to be timed. awaited and arrivals are those to it.
	timedSlot int64
	awaited   []timed
	arrivals  figures.Ledger
	newBlock  sleep.Bell
}

func startDriver(r *Run, target Target, http *http.Client) *driver {
	config := &r.config
	d := &driver{
		run: r, target: target, stories: make(chan story, maxStories), samples: make(chan chain.TxID, maxSamples),
		entries: newPopularity(len(target.Ledger.Nodes()), rand.New(rand.NewPCG(config.Seed, ^uint64(target.Ledger.Domain().Ledger)))),
		figures: r.summary.Ledger(target.Ledger.Name()), seen: map[chain.Header]bool{}, newBlock: sleep.NewBell(),
	}
	peak, each := target.Rate*config.peak(), laneRate
	if config.Signers != "" || !target.Accounts.areDisposable || config.Uniform && target.Accounts.Len() > mostKept {
		each = keyringRate
	}
	for i, l := range lanesOf(peak, float64(each), config.Share, config.Shares) {
		if i%(laneRate/each) == 0 {
			d.senders = append(d.senders, d.newCarrier())
		}
		sender, signed := d.senders[len(d.senders)-1], make(chan []flight, min(1+int(peak*signAhead.Seconds())/l.stride, int(signAhead/longestRun)))
		r.planning.Go(func() { d.sign(l, signed) })
		r.planning.Go(func() { d.dispatch(sender, signed) })
	}
	r.watching.Go(d.followHeaders)
	r.watching.Go(d.lookForArrivals)
	if config.History != nil {
		r.watching.Go(func() { d.askAround(http) })
	}
	return d
}

// A carrier takes transactions to the nodes, and verifies their receipts.
type carrier interface {
	SendAll([]client.Sending)
	Close()
}

func (d *driver) newCarrier() carrier {
	if d.run.config.SingleCalls {
		return newCallers(d)
	}
	return d.target.Ledger.NewSender(client.SenderOptions{Persist: !d.run.config.Impatient, Refused: d.countRefusal, Unchecked: true, NoProofs: true})
}

// send hands flights to the client, which are in the order of the plan.
func (d *driver) send(sender carrier, due []flight) {
	if len(due) == 0 {
		return
	}
	d.inFlight.Add(int64(len(due)))
	all := make([]client.Sending, len(due))
	for i := range due {
		f := &due[i]
		all[i] = client.Sending{Tx: f.tx, Entry: f.entry, Done: func(receipt *client.Receipt, err error) {
			d.conclude(f, receipt, err)
			d.inFlight.Add(-1)
		}}
	}
	sender.SendAll(all)
	late := time.Since(due[0].planned)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.figures.LatestSendMs = max(d.figures.LatestSendMs, uint64(late.Milliseconds()))
}

func (d *driver) countRefusal(refusal *client.Refusal) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.figures.AddRefusal(refusal.Code[:min(len(refusal.Code), 32)])
}

// conclude records a transaction's outcome.
func (d *driver) conclude(f *flight, receipt *client.Receipt, err error) {
	now := time.Now()
	record, wait, failure := history.Tx{Key: history.KeyOf(f.id), Outcome: outcomeOf(receipt, err)}, figures.Endless, ""
	d.mutex.Lock()
	if receipt != nil {
		record.Height, record.Index, failure = receipt.Height, receipt.Index, receipt.Failure
		wait = uint64((now.Sub(f.planned) + time.Millisecond - 1).Milliseconds())
		d.see(receipt.Header, now)
		if receipt.Succeeded() {
			d.follow(f, receipt.Header)
		}
		d.sample(f.id, now)
	}
	d.figures.AddWait(chain.TimeOf(f.planned), wait, failure)
	d.mutex.Unlock()
	if receipt != nil && d.run.config.Transfers > 0 {
		d.timeTransfer(f, receipt)
	}
	d.run.config.History.Tx(d.target.Ledger.Domain(), record)
}

func outcomeOf(receipt *client.Receipt, err error) history.Outcome {
	_, undecided := errors.AsType[*client.Undecided](err)
	_, refused := errors.AsType[*client.Refusal](err)
	switch {
	case receipt != nil && receipt.Succeeded():
		return history.Succeeded
	case receipt != nil:
		return history.Failed
	case errors.Is(err, client.ErrExpired):
		return history.Expired
	case refused && !undecided:
		return history.Refused
	default:
		return history.Unanswered
	}
}

// see records a certified header. The caller holds the mutex.
func (d *driver) see(header *chain.Header, at time.Time) {
	// The receipts of one block share their header, so most calls end at the first test.
	if header == d.last || d.seen[*header] {
		d.last = header
		return
	}
	d.last, d.seen[*header] = header, true
	d.newBlock.Ring()
	d.signedWith = max(d.signedWith, header.ProviderHeight)
	d.figures.AddBlock(figures.Block{Height: header.Height, Seen: chain.TimeOf(at), ProviderHeight: header.ProviderHeight})
	d.run.config.History.Block(header.Domain, history.Block{Height: header.Height, Hash: header.Hash()})
}

// follow carries on from an act that succeeded. The caller holds the mutex.
func (d *driver) follow(f *flight, header *chain.Header) {
	// Changes that cancel out leave consumers nothing to follow.
	if f.movesStake && header.NextSigners != header.Signers {
		d.figures.AddStakeChanges(figures.StakeChanges{Height: header.Height, Count: 1})
		d.run.staked.Store(max(d.run.staked.Load(), header.Height))
	}
	if f.next != nil {
		select {
		case d.stories <- f.next:
		default:
		}
	}
}

// signsWith reports whether the ledger was seen to sign with the stake after a provider block.
func (d *driver) signsWith(providerHeight uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.signedWith >= providerHeight || d.target.Ledger.Domain().Ledger == chain.ProviderID
}
