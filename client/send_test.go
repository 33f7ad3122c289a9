package client_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/engine"
	"harbor/internal/ledger/ledgertest"
	"harbor/internal/node/server/servertest"
)

func onProgress(change func(*harborv1.Progress)) func(proto.Message) {
	return func(answer proto.Message) {
		if progress, ok := answer.(*harborv1.Progress); ok {
			change(progress)
		}
	}
}

func refusing(code string) servertest.Conduct {
	return servertest.Conduct{Refusal: &engine.Refusal{Code: code, Detail: "because of " + code}}
}

// sendToRefusers returns the error of a Send that every node refuses. A node that is 200 ms late counts as silent and may
// hold the transaction, so a call that took as long is rightly undecided. Such a call shows nothing, and is made again.
func sendToRefusers(t *testing.T, l *client.Ledger, tx *chain.Tx) (err error) {
	for range 10 {
		began := time.Now()
		_, err = l.Send(t.Context(), tx)
		if !errors.As(err, new(*client.Undecided)) || time.Since(began) < client.LeastSlack {
			break
		}
	}
	return err
}

func TestSendAllGivesEachTransactionOneOutcome(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	sender, outcomes := quill.NewSender(client.SenderOptions{}), make(chan error, 3)
	defer sender.Close()
	done := func(_ *client.Receipt, err error) { outcomes <- err }
	first, second := w.payment(quill, 1, 0), w.payment(quill, 2, 0)
	sender.SendAll([]client.Sending{{Tx: first, Done: done}, {Tx: first, Done: done}, {Tx: second, Entry: client.AnyNode, Done: done}})
	require.ElementsMatch(t, []error{client.ErrDuplicate, nil, nil}, []error{<-outcomes, <-outcomes, <-outcomes})
	require.Equal(t, uint64(3), w.paid(quill))
}

func TestFailedTransactionStillHasAReceipt(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	receipt, err := quill.Send(t.Context(), w.payment(quill, ledgertest.Funds+1, 0))
	require.NoError(t, err)
	require.Equal(t, []string{api.StatusFailed, "insufficient_funds"}, []string{receipt.Status, receipt.Failure})
}

func TestRefusalThatTwoNodesGiveIsReported(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	tx, err := quill.Sign(t.Context(), ledgertest.Key("stranger"), client.Draft{Operations: pay(bob, 1)})
	require.NoError(t, err)
	err = sendToRefusers(t, quill, tx)
	require.IsType(t, &client.Refusal{}, err)
	require.ErrorContains(t, err, "never held funds")
}

func TestHaltIsReportedUnlessTheSenderPersists(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	w.bad.Behave(refusing(engine.RefusedHalted))
	w.good.Behave(refusing(engine.RefusedHalted))
	err := sendToRefusers(t, quill, w.payment(quill, 1, 0))
	require.Equal(t, &client.Refusal{Code: api.RefusedHalted, Detail: "because of halted"}, err)

	var refusals atomic.Int64
	sender := quill.NewSender(client.SenderOptions{Persist: true, Refused: func(*client.Refusal) {
		if refusals.Add(1) == 4 {
			w.good.Behave(servertest.Conduct{})
		}
	}})
	defer sender.Close()
	done := make(chan error)
	require.NoError(t, sender.Send(w.payment(quill, 7, 0), 0, func(_ *client.Receipt, err error) { done <- err }))
	require.NoError(t, <-done)
	require.Equal(t, uint64(7), w.paid(quill))
}

func TestSendToADeadNetworkSaysThatNothingWasSent(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	w.bad.Kill()
	w.good.Kill()
	_, err := quill.Send(t.Context(), w.payment(quill, 1, 0))
	require.IsType(t, &client.NodeError{}, err)
	require.ErrorContains(t, err, "check that the network is up")
}

func TestSendToAFrozenNodeAloneIsUndecided(t *testing.T) {
	w := runningWorld(t)
	c := w.connect(w.profile(), client.Options{Patience: time.Second})
	quill := c.Open("quill", 1, 1).At(w.bad.URL)
	w.bad.Freeze()
	_, err := quill.Send(t.Context(), w.payment(quill, 1, 0))
	require.IsType(t, &client.Undecided{}, err)
}

func TestRefusalIsNotFinalWhileASilentNodeMayHoldTheTransaction(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	w.bad.Freeze()
	w.good.Behave(refusing(engine.RefusedPoolFull))
	_, err := quill.Send(t.Context(), w.payment(quill, 1, 0))
	require.IsType(t, &client.Undecided{}, err)
	require.ErrorContains(t, err, "because of pool_full")
}

func TestOneFullPoolDoesNotEndASendWhileTheOtherNodeIsLate(t *testing.T) {
	w := runningWorld(t)
	quill := w.connect(w.profile(), client.Options{Patience: time.Minute}).Open("quill", 1, 1)
	quill.Prefer(0)
	w.bad.Behave(refusing(engine.RefusedPoolFull))
	w.good.Freeze()
	var refusals atomic.Int64
	sender := quill.NewSender(client.SenderOptions{Refused: func(*client.Refusal) {
		if refusals.Add(1) == 5 {
			w.good.Thaw()
		}
	}})
	defer sender.Close()
	done := make(chan error, 1)
	require.NoError(t, sender.Send(w.payment(quill, 7, 0), 0, func(_ *client.Receipt, err error) { done <- err }))
	require.NoError(t, <-done)
}

func TestOneNodesRefusalDoesNotEndASendWhileTheOtherIsLate(t *testing.T) {
	for _, code := range []string{engine.RefusedHalted, engine.RefusedFee} {
		t.Run(code, func(t *testing.T) {
			w := runningWorld(t)
			quill := w.connect(w.profile(), client.Options{Patience: time.Minute}).Open("quill", 1, 1)
			quill.Prefer(0)
			w.bad.Behave(refusing(code))
			w.good.Freeze()
			defer time.AfterFunc(3*time.Second, w.good.Thaw).Stop()
			w.mustPay(quill, 7)
		})
	}
}

func TestANodeThatStaysSilentHoldsARefusalUpOnlyForThePatience(t *testing.T) {
	for code, persists := range map[string]bool{engine.RefusedHalted: false, engine.RefusedFee: true} {
		t.Run(code, func(t *testing.T) {
			w := runningWorld(t)
			quill := w.connect(w.profile(), client.Options{Patience: 2 * time.Second}).Open("quill", 1, 1)
			w.bad.Behave(refusing(code))
			w.good.Freeze()
			// The first node may itself be late for the whole patience.
			for tries := 1; ; tries++ {
				sender, done := quill.NewSender(client.SenderOptions{Persist: persists}), make(chan error, 1)
				t.Cleanup(sender.Close)
				require.NoError(t, sender.Send(w.payment(quill, 7, 0), 0, func(_ *client.Receipt, err error) { done <- err }))
				if refusal, isRefused := errors.AsType[*client.Refusal](<-done); isRefused {
					require.Equal(t, code, refusal.Code)
					return
				}
				require.False(t, persists || tries == 10)
			}
		})
	}
}

func TestDroppedTransactionIsProvenExpired(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	w.bad.Behave(servertest.Conduct{Swallowing: true})
	w.good.Behave(servertest.Conduct{Swallowing: true})
	tx := w.payment(quill, 1, 500*time.Millisecond)
	_, err := quill.Send(t.Context(), tx)
	require.ErrorIs(t, err, client.ErrExpired)
	found, err := quill.Transaction(t.Context(), tx.ID, 0)
	require.NoError(t, err)
	require.Equal(t, api.StatusExpired, found.Status)
}

func TestTransactionThatNoNodeCanGetSavedInTimeIsProvenExpired(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	w.bad.Behave(refusing(engine.RefusedTooLate))
	w.good.Behave(refusing(engine.RefusedTooLate))
	_, err := quill.Send(t.Context(), w.payment(quill, 1, 500*time.Millisecond))
	require.ErrorIs(t, err, client.ErrExpired)
}

func TestTransactionIsNotExpiredByTheClockAlone(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	quill := w.connect(w.profile(), client.Options{Patience: 2 * time.Second}).Open("quill", 1, 1)
	_, err := quill.Send(t.Context(), w.payment(quill, 1, 300*time.Millisecond))
	require.IsType(t, &client.Undecided{}, err)
}

func TestResendLongAfterTheExpiryFindsTheReceipt(t *testing.T) {
	w := newWorld(t, 10*time.Minute)
	var sent *ledgertest.Sent
	w.Edit(func(n *ledgertest.Network) {
		n.Step()
		sent = n.Consumer("quill").Send("alice", pay(bob, 9)...)
		n.Run(300_000)
	})
	w.Run()
	quill := w.quill()
	receipt, err := quill.Send(t.Context(), sent.Tx)
	require.NoError(t, err)
	require.Equal(t, sent.Height, receipt.Height)
	require.Equal(t, uint64(9), w.paid(quill))
}

func TestSenderSavesThousandsOnceWhileEntryNodesFreezeAndDie(t *testing.T) {
	w := runningWorld(t)
	doomed := w.Serve("quill")
	quill := w.quill().At(w.bad.URL, doomed.URL, w.good.URL)
	sender := quill.NewSender(client.SenderOptions{Persist: true})
	defer sender.Close()
	const count = 1500
	var outcomes sync.WaitGroup
	failures := make([]error, count)
	for i := range count {
		switch i {
		case count / 3:
			w.bad.Freeze()
		case count / 2:
			doomed.Kill()
		}
		tx := w.payment(quill, 1, 0)
		outcomes.Add(1)
		require.NoError(t, sender.Send(tx, i%3, func(receipt *client.Receipt, err error) {
			if failures[i] = err; err == nil && receipt.ID != tx.ID {
				failures[i] = errors.New("another transaction's receipt")
			}
			outcomes.Done()
		}))
	}
	outcomes.Wait()
	require.NoError(t, errors.Join(failures...))
	require.Equal(t, uint64(count), w.paid(quill))
}

func TestSenderReturnsToANodeThatRecovers(t *testing.T) {
	w := runningWorld(t)
	quill := w.quill()
	sender := quill.NewSender(client.SenderOptions{Persist: true})
	defer sender.Close()
	send := func() {
		done := make(chan error)
		require.NoError(t, sender.Send(w.payment(quill, 1, 0), 0, func(_ *client.Receipt, err error) { done <- err }))
		require.NoError(t, <-done)
	}
	w.bad.Freeze()
	send()
	w.bad.Thaw()
	w.good.Kill()
	send()
	require.Equal(t, uint64(2), w.paid(quill))
}

func TestSenderBoundsWhatIsPendingAndReportsItOnClose(t *testing.T) {
	w := newWorld(t, 0)
	w.Step()
	quill := w.quill()
	sender := quill.NewSender(client.SenderOptions{MaxPending: 2})
	outcomes := make(chan error, 2)
	report := func(_ *client.Receipt, err error) { outcomes <- err }
	first := w.payment(quill, 1, 0)
	require.NoError(t, sender.Send(first, 0, report))
	require.ErrorIs(t, sender.Send(first, 0, report), client.ErrDuplicate)
	require.NoError(t, sender.Send(w.payment(quill, 2, 0), 1, report))
	require.ErrorIs(t, sender.Send(w.payment(quill, 3, 0), 1, report), client.ErrBusy)
	sender.Close()
	require.IsType(t, &client.Undecided{}, <-outcomes)
	require.IsType(t, &client.Undecided{}, <-outcomes)
	require.ErrorIs(t, sender.Send(first, 0, report), client.ErrClosed)
}
