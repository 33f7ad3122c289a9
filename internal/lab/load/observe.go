package load

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"time"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/lab/history"
	"harbor/internal/sleep"
)

const (
	// headerWait is how long one node is given to show the next block before another is asked.
	headerWait = 1500 * time.Millisecond
	// askEvery spaces the questions of all shares together, and askWithin bounds the wait for one answer.
	askEvery  = 200 * time.Millisecond
	askWithin = 2 * time.Second
	// maxSamples is room for one id every askEvery over the longest lifetime.
	maxSamples = 1024
)

// followHeaders sees every block, also those that hold nothing of this share, so that gaps are the
// ledger's own.
func (d *driver) followHeaders() {
	ctx, ledger := d.run.ctx, d.target.Ledger
	var newest *client.Header
	for ctx.Err() == nil {
		headers, err := nextHeaders(ctx, ledger, newest)
		if err != nil {
			sleep.For(ctx, askEvery)
			continue
		}
		now := time.Now()
		d.mutex.Lock()
		for _, newest = range headers {
			d.see(&newest.Header, now)
		}
		d.mutex.Unlock()
		if len(headers) > 0 {
			// The client keeps the set, so the next receipts need no round trip for it. If this fails they make one.
			_, _ = ledger.NextSigners(ctx, newest)
		}
	}
}

func nextHeaders(ctx context.Context, ledger *client.Ledger, after *client.Header) ([]*client.Header, error) {
	if after == nil {
		newest, err := ledger.Header(ctx, 0)
		return []*client.Header{newest}, err
	}
	blocks, err := ledger.Blocks(ctx, client.BlockRange{From: after.Header.Height + 1, Wait: headerWait})
	headers := make([]*client.Header, len(blocks))
	for i, block := range blocks {
		headers[i] = &client.Header{CertifiedHeader: block.CertifiedHeader, Signers: block.Signers}
	}
	return headers, err
}

// sample keeps a saved transaction's id now and then. The caller holds the mutex.
func (d *driver) sample(id chain.TxID, now time.Time) {
	if now.Sub(d.sampledAt) < askEvery*time.Duration(d.run.config.Shares) {
		return
	}
	d.sampledAt = now
	select {
	case d.samples <- id:
	default:
	}
}

// askAround puts questions to any node, well or not, and records its answers unverified for the
// audit to judge: a balance no older than the newest block seen, and the fate of a saved transaction
// that is past its expiry. A node may refuse either.
func (d *driver) askAround(http *http.Client) {
	ctx, config, ledger := d.run.ctx, &d.run.config, d.target.Ledger
	rng := rand.New(rand.NewPCG(^config.Seed, uint64(ledger.Domain().Ledger)<<32|uint64(config.Share)))
	choices, urls := newDraw(rng, d.target.Accounts, nil), ledger.Nodes()
	var sample chain.TxID
	for sleep.For(ctx, askEvery*time.Duration(config.Shares)) {
		node := api.DialLedger(http, urls[rng.IntN(len(urls))], ledger.Domain().Ledger)
		read := history.Read{Account: choices.account().Address, MinHeight: ledger.Seen()}
		if readBalance(ctx, node, &read) == nil {
			config.History.Read(ledger.Domain(), read)
		}
		if sample == (chain.TxID{}) && len(d.samples) > 0 {
			sample = <-d.samples
		}
		if sample != (chain.TxID{}) && time.Since(sample.Expiry().Std()) > askWithin {
			if callsExpired(ctx, node, sample) {
				config.History.Tx(ledger.Domain(), history.Tx{Key: history.KeyOf(sample), Outcome: history.Expired})
			}
			sample = chain.TxID{}
		}
	}
}

func readBalance(ctx context.Context, node harborv1.LedgerServiceClient, read *history.Read) error {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	request, err := json.Marshal(app.BalanceRequest{Account: read.Account})
	if err != nil {
		return err
	}
	answer, err := node.Query(ctx, &harborv1.QueryRequest{Name: app.Balance.Name(), RequestJson: string(request), MinHeight: read.MinHeight})
	if err != nil {
		return err
	}
	read.Height = answer.Height
	return json.Unmarshal([]byte(answer.AnswerJson), &read.Balance)
}

func callsExpired(ctx context.Context, node harborv1.LedgerServiceClient, id chain.TxID) bool {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	answer, err := node.GetTransaction(ctx, &harborv1.GetTransactionRequest{Id: id.String()})
	return err == nil && answer.Status == api.StatusExpired
}
