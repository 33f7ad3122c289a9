// Package inquiry asks the provider questions for a node or a signer, neither of which can wait. Each call answers at
// once with what has been proven so far, and starts a question in the background if one is due.
package inquiry

import (
	"context"
	"log/slog"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harbor/chain"
	"harbor/client"
	"harbor/internal/host/home"
	"harbor/light"
)

const (
	// Peers choose which sets are asked about, so the questions are bounded in number and in pace.
	maxInquiries = 4
	inquireEvery = time.Second
	keptVerdicts = 64
	// liableFor is how long the provider's word on a set is relied on.
	liableFor = time.Minute
)

type liability struct {
	home home.Home
	log  *slog.Logger

	mu       sync.Mutex
	open     int
	verdicts *lru.Cache[claim, *verdict]
	warnedAt time.Time
}

type claim struct {
	providerHeight uint64
	set            chain.Hash
}

type verdict struct {
	open, liable bool
	until        time.Time
}

// Liable asks about the sets that a checkpoint does not cover.
func Liable(h home.Home, log *slog.Logger) light.Liable {
	// Only a size below one is an error.
	verdicts, _ := lru.New[claim, *verdict](keptVerdicts)
	return (&liability{home: h, log: log, verdicts: verdicts}).isLiable
}

func (l *liability) isLiable(providerHeight uint64, set *chain.Set) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	asked := claim{providerHeight, set.Hash()}
	if v, known := l.verdicts.Get(asked); known && (v.open || time.Now().Before(v.until)) {
		return v.liable
	}
	if l.open < maxInquiries {
		v := &verdict{open: true}
		l.open++
		l.verdicts.Add(asked, v)
		go func() { l.record(v, l.inquire(providerHeight, set)) }()
	}
	return false
}

func (l *liability) inquire(providerHeight uint64, set *chain.Set) error {
	return Ask(l.home, func(ctx context.Context, c *client.Client) error { return c.VerifyLiable(ctx, providerHeight, set) })
}

// Ask lends a client that starts from the home's present checkpoint.
func Ask(h home.Home, ask func(context.Context, *client.Client) error) error {
	profile, err := h.Profile()
	if err != nil {
		return err
	}
	c, err := client.New(*profile, client.Options{})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), client.DefaultPatience)
	defer cancel()
	return ask(ctx, c)
}

func (l *liability) record(v *verdict, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open--
	if *v = (verdict{liable: true, until: time.Now().Add(liableFor)}); err == nil {
		return
	}
	*v = verdict{until: time.Now().Add(inquireEvery)}
	if time.Since(l.warnedAt) > time.Minute {
		l.warnedAt = time.Now()
		l.log.Info("an old validator set is not believed; its blocks must be linked to a newer header", "cause", err)
	}
}
