package load

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/sleep"
)

const (
	// mostCallers bounds the calls that wait at once. A transaction beyond it is never sent, and so never saved.
	mostCallers = 200_000
	// callWait is how long a node is asked to hold a call, and callPause the least time before a caller tries again.
	callWait, callPause = 10 * time.Second, 250 * time.Millisecond
)

var errFalseReceipt = errors.New("the node sent a false receipt")

// callers send each transaction in a Submit of its own, which waits for the receipt. One that gets none goes on to the next node.
type callers struct {
	driver  *driver
	http    *http.Client
	nodes   []harborv1.LedgerServiceClient
	ctx     context.Context
	cancel  context.CancelFunc
	waiting chan struct{}
	running sync.WaitGroup
	// headers are verified, each once for all callers.
	headers  *lru.Cache[uint64, *chain.Header]
	fetching singleflight.Group
}

func newCallers(d *driver) *callers {
	c := &callers{driver: d, http: api.NewHTTPClient(), waiting: make(chan struct{}, mostCallers)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.headers, _ = lru.New[uint64, *chain.Header](256) // Only a size below one is an error.
	for _, url := range d.target.Ledger.Nodes() {
		c.nodes = append(c.nodes, api.DialLedger(c.http, url, d.target.Ledger.Domain().Ledger))
	}
	return c
}

func (c *callers) SendAll(all []client.Sending) {
	for _, one := range all {
		select {
		case c.waiting <- struct{}{}:
			c.running.Go(func() {
				one.Done(c.send(one))
				<-c.waiting
			})
		default:
			one.Done(nil, client.ErrBusy)
		}
	}
}

func (c *callers) Close() {
	c.cancel()
	c.running.Wait()
	c.http.CloseIdleConnections()
}

// send counts a call that broke among the refusals, since its caller learned nothing of a transaction that may be saved.
func (c *callers) send(one client.Sending) (*client.Receipt, error) {
	for entry := one.Entry; ; entry++ {
		request := &harborv1.SubmitRequest{Transactions: [][]byte{one.Tx.Raw}, WaitMs: uint32(callWait.Milliseconds())}
		answer, err := c.nodes[entry%len(c.nodes)].Submit(c.ctx, request)
		pause := callPause
		switch {
		case c.ctx.Err() != nil:
		case err != nil:
			c.driver.countRefusal(&client.Refusal{Code: "call_" + connect.CodeOf(err).String()})
		case len(answer.Refusals) > 0:
			c.driver.countRefusal(&client.Refusal{Code: answer.Refusals[0].Code})
			pause = max(pause, time.Duration(answer.Refusals[0].RetryAfterMs)*time.Millisecond)
		case len(answer.Receipts) > 0:
			receipt, err := c.verify(one.Tx.ID, answer.Receipts[0])
			if err == nil {
				return receipt, nil
			}
			c.driver.countRefusal(&client.Refusal{Code: "unverified_receipt"})
		}
		if time.Now().After(one.Tx.ID.Expiry().Std()) || !sleep.For(c.ctx, pause) {
			return nil, &client.Undecided{ID: one.Tx.ID, Cause: cmp.Or(err, errors.New("no call brought its receipt"))}
		}
	}
}

func (c *callers) verify(id chain.TxID, group *harborv1.Receipts) (*client.Receipt, error) {
	if len(group.Results) != 1 {
		return nil, errFalseReceipt
	}
	result, err := api.ParseProvenResult(group.Results[0])
	if err != nil {
		return nil, err
	}
	header, err := c.header(group.GetBlock().GetHeader().GetHeight())
	if err != nil {
		return nil, err
	}
	if result.Tx != id || result.Index >= header.TxCount || result.Verify(header) != nil {
		return nil, errFalseReceipt
	}
	return &client.Receipt{ID: id, Height: header.Height, Index: result.Index, Failure: result.Failure, Events: result.Events, Header: header}, nil
}

func (c *callers) header(height uint64) (*chain.Header, error) {
	if header, isKnown := c.headers.Peek(height); isKnown {
		return header, nil
	}
	_, err, _ := c.fetching.Do(strconv.FormatUint(height, 10), func() (any, error) {
		verified, err := c.driver.target.Ledger.Header(c.ctx, height)
		if err == nil {
			c.headers.Add(height, &verified.Header)
		}
		return nil, err
	})
	if header, isKnown := c.headers.Peek(height); isKnown {
		return header, nil
	}
	return nil, cmp.Or(err, errFalseReceipt)
}
