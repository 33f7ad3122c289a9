package client_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
)

// This file runs the errands of faulty_nodes_test.go in Go, and web/client/test/errand.ts runs them in TypeScript.

var withTypeScript = flag.Bool("typescript", false, "try the TypeScript client among the faulty nodes; needs `make web`")

type order struct {
	Errand     string         `json:"errand"`
	Profile    client.Profile `json:"profile"`
	Seed       string         `json:"seed"`
	Payee      chain.Address  `json:"payee"`
	LifetimeMs int64          `json:"lifetime_ms"`
	PatienceMs int64          `json:"patience_ms"`
	// isUsual gives the Go client only its default patience.
	isUsual bool
}

func newOrder(tr trial, profile client.Profile) order {
	return order{
		Errand: tr.errand, Profile: profile, Seed: fmt.Sprintf("%x", sha256.Sum256([]byte("alice"))), Payee: bob,
		LifetimeMs: cmp.Or(tr.lifetime, time.Minute).Milliseconds(), PatienceMs: cmp.Or(tr.patience, 30*time.Second).Milliseconds(),
		isUsual: tr.first != nil,
	}
}

type report struct {
	Verdict, Detail string
	Receipt         *client.Receipt
}

func clientsUnderTest(t *testing.T) map[string]func(*world, order) report {
	clients := map[string]func(*world, order) report{"Go": runInGo}
	if *withTypeScript {
		program := filepath.Join(t.TempDir(), "errand.mjs")
		output, err := exec.CommandContext(t.Context(), "../web/node_modules/.bin/esbuild", "../web/client/test/errand.ts",
			"--bundle", "--format=esm", "--platform=node", "--outfile="+program).CombinedOutput()
		require.NoError(t, err, string(output))
		clients["TypeScript"] = func(w *world, o order) report { return runInNode(w, program, o) }
	}
	return clients
}

func runInNode(w *world, program string, o order) (r report) {
	input, err := json.Marshal(o)
	require.NoError(w.t, err)
	node := exec.CommandContext(w.t.Context(), "node", program)
	node.Stdin, node.Stderr = bytes.NewReader(input), os.Stderr
	output, err := node.Output()
	require.NoError(w.t, err)
	require.NoError(w.t, json.Unmarshal(output, &r))
	return r
}

func runInGo(w *world, o order) report {
	var r report
	var options client.Options
	if !o.isUsual {
		options.Patience = time.Duration(o.PatienceMs) * time.Millisecond
	}
	quill, err := w.connect(o.Profile, options).Ledger(w.t.Context(), "quill")
	if err == nil {
		quill.Prefer(0)
		r, err = o.run(w.t.Context(), quill)
	}
	switch {
	case err == nil:
		return r
	case errors.Is(err, client.ErrExpired):
		r.Verdict = "expired"
	case errors.As(err, new(*client.Undecided)):
		r.Verdict = "undecided"
	case errors.As(err, new(*client.Refusal)):
		r.Verdict = "refused"
	case errors.As(err, new(*client.NodeError)):
		r.Verdict = "unreachable"
	}
	return report{Verdict: r.Verdict, Detail: err.Error()}
}

func (o order) run(ctx context.Context, quill *client.Ledger) (report, error) {
	switch o.Errand {
	case "status":
		status, err := quill.Status(ctx)
		if err != nil {
			return report{}, err
		}
		return report{Verdict: "runs " + status.Terms.Application}, nil
	case "deposits":
		var amounts []uint64
		for page, err := range quill.Events(ctx, client.EventFilter{Account: o.Payee}) {
			if err != nil {
				return report{}, err
			}
			for _, event := range page.Events {
				amounts = append(amounts, event.Amount)
			}
		}
		return report{Verdict: fmt.Sprint(amounts)}, nil
	}
	tx, err := quill.Sign(ctx, alice, client.Draft{Operations: pay(o.Payee, 25), Lifetime: time.Duration(o.LifetimeMs) * time.Millisecond})
	if err != nil {
		return report{}, err
	} else if o.Errand == "offer" {
		return report{Verdict: fmt.Sprint("a fee of ", tx.MaxFee)}, nil
	}
	// Signing has moved on from a node that is dead or frozen, and the send must meet it too.
	quill.Prefer(0)
	receipt, err := quill.Send(ctx, tx)
	if err != nil {
		return report{}, err
	}
	balance, err := quill.QueryUnverified(ctx, "balance", fmt.Appendf(nil, `{"account":"%v"}`, o.Payee))
	if err != nil || !receipt.Succeeded() {
		return report{Verdict: "failed"}, err
	}
	proven, err := client.Query(ctx, quill, app.Balance, app.BalanceRequest{Account: o.Payee})
	if err != nil || fmt.Sprint(proven.Value) != string(balance.Value) {
		return report{Verdict: "has two balances"}, err
	}
	return report{Verdict: fmt.Sprintf("succeeded with %d, and the payee has %s", receipt.Events[0].Amount, balance.Value), Receipt: receipt}, nil
}
