package client_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func lieIn[Answer proto.Message](change func(Answer)) func(*servertest.Port) {
	return func(p *servertest.Port) {
		p.Lie(func(message proto.Message) {
			if answer, ok := message.(Answer); ok {
				change(answer)
			}
		})
	}
}

func TestQueryIsRightWhateverTheFirstNodeDoes(t *testing.T) {
	for name, spoil := range map[string]func(*servertest.Port){
		"is dead":           (*servertest.Port).Kill,
		"is frozen":         (*servertest.Port).Freeze,
		"is catching up":    func(p *servertest.Port) { p.Behave(servertest.Conduct{CatchingUp: true}) },
		"forges the answer": lieIn(func(r *harborv1.QueryResponse) { r.AnswerJson = "1" }),
		"forges a failure":  lieIn(func(r *harborv1.QueryResponse) { r.Failure, r.AnswerJson = "not_found", "" }),
		"alters the proof":  lieIn(func(r *harborv1.QueryResponse) { r.Proof[len(r.Proof)/2]++ }),
		"leaves it out":     lieIn(func(r *harborv1.QueryResponse) { r.Proof = nil }),
		"sends no header":   lieIn(func(r *harborv1.QueryResponse) { r.Block = nil }),
	} {
		t.Run(name, func(t *testing.T) {
			w := runningWorld(t)
			w.mustPay(w.quill(), 25)
			quill := w.quill()
			spoil(w.bad)
			require.Equal(t, uint64(25), w.paid(quill))
		})
	}
}

func TestProofOfAnotherAccountIsRefused(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	other, err := api.Dial(api.NewHTTPClient(), w.good.URL).Query(t.Context(), &harborv1.QueryRequest{Name: "supply", Prove: true})
	require.NoError(t, err)
	lieIn(func(r *harborv1.QueryResponse) { r.Proof = other.Proof })(w.bad)
	_, err = client.Query(t.Context(), w.quill().At(w.bad.URL), app.Balance, app.BalanceRequest{Account: bob})
	require.ErrorContains(t, err, "proof lacks what query balance reads")
}

func TestQuerysOwnFailureIsProven(t *testing.T) {
	w := runningWorld(t)
	c := w.connect(w.profile(), client.Options{})
	_, err := c.Provider().QueryJSON(t.Context(), provider.ValidatorQuery, []byte(`{"validator":"nobody"}`))
	require.ErrorIs(t, err, app.ErrNotFound)
	_, err = c.Ledger(t.Context(), "nothing")
	require.ErrorIs(t, err, app.ErrNotFound)
}

func TestUnverifiedQueryStillComesFromTheRightLedger(t *testing.T) {
	w := runningWorld(t)
	w.mustPay(w.quill(), 25)
	quill := w.quill().At(w.provider.URL, w.good.URL)
	quill.Prefer(0)
	answer, err := quill.QueryUnverified(t.Context(), "balance", []byte(`{"account":"`+bob.String()+`"}`))
	require.NoError(t, err)
	require.Equal(t, "1000000025", string(answer.Value))
}

func TestNextSignersAreThoseThatTheHeaderNames(t *testing.T) {
	w := newWorld(t, 0)
	w.Edit(func(n *ledgertest.Network) {
		n.Do("alice", provider.Delegate.With(provider.StakeChange{Validator: "v1", Amount: 100}))
	})
	lieIn(func(r *harborv1.GetValidatorsResponse) { r.Validators[1].Power++ })(w.bad)
	quill := w.quill()
	header, err := quill.Header(t.Context(), 0)
	require.NoError(t, err)
	quill.Prefer(0)
	set, err := quill.NextSigners(t.Context(), header)
	require.NoError(t, err)
	require.Equal(t, uint64(1100), set.Members()[1].Power)
}

func TestNoAnswerIsOlderThanWhatAnEarlierRunSaw(t *testing.T) {
	w := runningWorld(t)
	w.bad.Behave(servertest.Conduct{Lagging: true})
	var stored []byte
	first := w.connect(w.profile(), client.Options{Save: func(p client.Profile) { stored, _ = json.Marshal(p) }})
	w.mustPay(first.Open("quill", 1, 1).At(w.good.URL), 25)

	var profile client.Profile
	require.NoError(t, json.Unmarshal(stored, &profile))
	quill := w.connect(profile, client.Options{}).Open("quill", 1, 1)
	quill.Prefer(0)
	require.Equal(t, uint64(25), w.paid(quill))
	_, err := client.Query(t.Context(), quill.At(w.bad.URL), app.Supply, struct{}{})
	require.IsType(t, &client.NodeError{}, err)
}

func TestHandlesOfOneLedgerShareWhatTheyHaveSeen(t *testing.T) {
	w := runningWorld(t)
	w.bad.Behave(servertest.Conduct{Lagging: true})
	c := w.connect(w.profile(), client.Options{})
	reader, writer := c.Open("quill", 1, 1), c.Open("quill", 1, 1).At(w.good.URL)
	w.mustPay(writer, 25)
	reader.Prefer(0)
	require.Equal(t, uint64(25), w.paid(reader))
}

func TestOldAnswerMakesANewClientAskAnotherNode(t *testing.T) {
	w := newWorld(t, time.Minute)
	w.Edit((*ledgertest.Network).Step)
	w.bad.Behave(servertest.Conduct{Lagging: true})
	w.Run()
	w.mustPay(w.quill().At(w.good.URL), 25)
	require.Equal(t, uint64(25), w.paid(w.quill()))
}

func TestFalseExpiryDoesNotHideASavedTransaction(t *testing.T) {
	w := newWorld(t, 10*time.Minute)
	var sent *ledgertest.Sent
	w.Edit(func(n *ledgertest.Network) {
		n.Run(150_000)
		sent = n.Consumer("quill").Send("alice", pay(bob, 9)...)
		n.Run(150_000)
	})
	w.Step()
	denial := &harborv1.GetTransactionResponse{Status: api.StatusExpired}
	lieIn(func(r *harborv1.GetTransactionResponse) { proto.Reset(r); proto.Merge(r, denial) })(w.bad)
	quill := w.quill().At(w.bad.URL)
	found, err := quill.Transaction(t.Context(), sent.Tx.ID, 0)
	require.NoError(t, err)
	require.Equal(t, api.StatusSucceeded, found.Status)
	require.Equal(t, sent.Tx.Raw, found.Tx.Raw)

	// Nor can the node start the search after the block that holds it.
	late, err := quill.Header(t.Context(), sent.Height+1)
	require.NoError(t, err)
	w.bad.Lie(func(message proto.Message) {
		switch answer := message.(type) {
		case *harborv1.GetTransactionResponse:
			proto.Reset(answer)
			proto.Merge(answer, denial)
		case *harborv1.GetHeaderResponse:
			if answer.Block.Header.Height < sent.Height {
				answer.Block = api.CertifiedHeader(&late.CertifiedHeader)
			}
		}
	})
	_, err = quill.Transaction(t.Context(), sent.Tx.ID, 0)
	require.ErrorContains(t, err, "falsely named block")
}

func TestTransactionIsPendingAndThenSaved(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	quill := w.quill()
	tx := w.payment(quill, 3, 0)
	status := func() *client.Transaction {
		found, err := quill.Transaction(t.Context(), tx.ID, 0)
		require.NoError(t, err)
		return found
	}
	require.Equal(t, api.StatusUnknown, status().Status)
	w.good.Submit([][]byte{tx.Raw}, false, nil)
	require.Equal(t, api.StatusPending, status().Status)
	w.Step()
	require.Equal(t, api.StatusSucceeded, status().Status)
	require.JSONEq(t, `{"to":"`+bob.String()+`","amount":3}`, string(status().Arguments[0]))
}

// worldWithPayments has two payments to bob, and one to carol, in each of five blocks.
func worldWithPayments(t *testing.T) *world {
	w := newWorld(t, 5*time.Second)
	w.makePayments()
	return w
}

func (w *world) makePayments() {
	w.Edit(func(n *ledgertest.Network) {
		for i := range uint64(5) {
			n.Consumer("quill").Send("alice", slices.Concat(pay(bob, 2*i+1), pay(carol, 100))...)
			n.Consumer("quill").Send("alice", pay(bob, 2*i+2)...)
			n.Step()
		}
	})
}

func depositsOf(t *testing.T, l *client.Ledger, after client.Cursor) (events []client.Event, amounts []uint64) {
	for page, err := range l.Events(t.Context(), client.EventFilter{After: after, Account: bob}) {
		require.NoError(t, err)
		for _, event := range page.Events {
			events, amounts = append(events, event), append(amounts, event.Amount)
		}
	}
	return events, amounts
}

func TestEventsResumeFromEveryCursorExactlyOnce(t *testing.T) {
	quill := worldWithPayments(t).quill()
	events, amounts := depositsOf(t, quill, client.Cursor{})
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, amounts)
	for i, event := range events {
		var cursor client.Cursor
		require.NoError(t, cursor.UnmarshalText([]byte(event.Cursor.String())))
		_, rest := depositsOf(t, quill, cursor)
		require.Equal(t, amounts[i+1:], append([]uint64{}, rest...))
	}
}

func TestFollowerOutlivesItsNode(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	var amounts []uint64
	w.good.Submit([][]byte{w.payment(quill, 1, 0).Raw}, false, nil)
	for page, err := range quill.Events(t.Context(), client.EventFilter{Account: bob, Follow: true}) {
		require.NoError(t, err)
		for _, event := range page.Events {
			amounts = append(amounts, event.Amount)
			w.bad.Kill()
			w.good.Submit([][]byte{w.payment(quill, event.Amount+1, 0).Raw}, false, nil)
		}
		if len(amounts) == 3 {
			break
		}
	}
	require.Equal(t, []uint64{1, 2, 3}, amounts)
}

func TestPrunedCursorIsSaidSo(t *testing.T) {
	w := worldWithPayments(t)
	require.NoError(t, w.bad.Blocks().Prune(4))
	_, amounts := depositsOf(t, w.quill(), client.Cursor{})
	require.Len(t, amounts, 10)
	for _, err := range w.quill().At(w.bad.URL).Events(t.Context(), client.EventFilter{Follow: true}) {
		require.ErrorIs(t, err, client.ErrPruned)
	}
}

func TestBlocksComeWithTheirBodies(t *testing.T) {
	w := worldWithPayments(t)
	lieIn(func(r *harborv1.GetBlocksResponse) { r.Blocks[0].Body = r.Blocks[1].Body })(w.bad)
	blocks, err := w.quill().Blocks(t.Context(), client.BlockRange{From: 2, Count: 3, Body: true})
	require.NoError(t, err)
	require.Len(t, blocks, 3)
	for i, block := range blocks {
		require.Equal(t, uint64(i+2), block.Header.Height)
		require.Equal(t, block.Header.Body, chain.HashBody(block.Body.Encode()))
	}
}
