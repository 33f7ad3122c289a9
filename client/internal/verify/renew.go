package verify

import (
	"context"
	"time"

	"harbor/chain"
	"harbor/client/internal/nodes"
)

// renewCheckpoint keeps the checkpoint young for a client that reads only a quiet consumer, whose
// headers seldom date it.
func (w *Network) renewCheckpoint(ctx context.Context) {
	trustFor := w.Memory.TrustFor()
	if checkpoint, _ := w.Memory.Checkpoint(); trustFor == 0 || chain.TimeOf(time.Now()).Since(checkpoint.Time) <= trustFor/2 {
		return
	}
	w.mu.Lock()
	if w.endRenewal != nil || chain.DurationOf(time.Since(w.renewedAt)) <= min(chain.Minute, trustFor/8) {
		w.mu.Unlock()
		return
	}
	renewal, cancel := context.WithTimeout(context.WithoutCancel(ctx), w.Provider.Pool.Patience)
	ended := make(chan struct{})
	w.renewedAt, w.endRenewal = time.Now(), func() { cancel(); <-ended }
	w.mu.Unlock()
	go func() {
		defer close(ended)
		defer cancel()
		_, _ = w.Provider.Header(renewal, 0) // It is tried again.
		w.mu.Lock()
		defer w.mu.Unlock()
		w.endRenewal = nil
	}()
	// The checkpoint is still good, so the call waits only briefly, and a slower provider is heard out behind it.
	select {
	case <-ended:
	case <-ctx.Done():
	case <-time.After(nodes.Brief):
	}
}

// Close ends any renewal of the checkpoint.
func (w *Network) Close() {
	w.mu.Lock()
	end := w.endRenewal
	w.mu.Unlock()
	if end != nil {
		end()
	}
}
