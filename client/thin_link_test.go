package client_test

import (
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

// A thinLink carries at most 100 KB a second toward the client, for all of its connections together.
type thinLink struct {
	turn sync.Mutex
	// cutAfter is how many bytes a connection carries before it ends.
	cutAfter int64
}

func (l *thinLink) carry(to io.Writer, from io.Reader) {
	for part := make([]byte, 2000); ; {
		n, err := from.Read(part)
		l.turn.Lock()
		time.Sleep(time.Duration(n) * time.Second / 100_000)
		l.turn.Unlock()
		if _, failure := to.Write(part[:n]); err != nil || failure != nil {
			return
		}
	}
}

func (l *thinLink) to(t *testing.T, url string) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(url, "http://"))
			if err != nil {
				_ = near.Close()
				return
			}
			go func() {
				_, _ = io.Copy(far, near)
				_ = far.Close()
			}()
			go func() {
				l.carry(near, io.LimitReader(far, l.cutAfter))
				_ = near.Close()
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestAPageThatTakesLongerThanThePatienceArrives(t *testing.T) {
	w := newWorld(t, time.Minute)
	var burst uint64
	w.Edit(func(n *ledgertest.Network) {
		quill := n.Consumer("quill")
		for range 1300 {
			quill.Send("alice", pay(bob, 1)...)
		}
		n.Step()
		burst = quill.Head().Height
	})
	link, profile := &thinLink{cutAfter: 1 << 30}, w.profile()
	profile.URLs["quill"] = []string{link.to(t, w.bad.URL), link.to(t, w.good.URL)}
	quill := w.connect(profile, client.Options{Patience: 2 * time.Second}).Open("quill", 1, 1)
	blocks, err := quill.Blocks(t.Context(), client.BlockRange{From: burst, Count: 1, Body: true, Results: true})
	require.NoError(t, err)
	require.Len(t, blocks[0].Body.Txs, 1300)
}

func TestAPageThatIsBrokenOffIsAskedForInParts(t *testing.T) {
	w := newWorld(t, time.Minute)
	w.Edit(func(n *ledgertest.Network) {
		for range 10 {
			for range 50 {
				n.Consumer("quill").Send("alice", pay(bob, 1)...)
			}
			n.Step()
		}
	})
	profile := w.profile()
	profile.URLs["quill"] = []string{(&thinLink{cutAfter: 50_000}).to(t, w.good.URL)}
	blocks, err := w.connect(profile, client.Options{}).Open("quill", 1, 1).Blocks(t.Context(), client.BlockRange{From: 1, Body: true, Results: true})
	require.NoError(t, err)
	require.NotEmpty(t, blocks)
}
