package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/client"
	"harbor/internal/host/console"
	"harbor/internal/lab/load"
)

func TestALoadWaitsOutAShortOutageAtItsStart(t *testing.T) {
	const notice = "no node serves provider; waiting for up to 30s\n"
	outage := fmt.Errorf("listing ledgers: %w", &client.NodeError{Ledger: "provider", Err: errors.New("connection refused")})
	mistake := errors.New("there is no such ledger")
	for name, c := range map[string]struct {
		fault              error
		lasts, interruptAt time.Duration
		want               error
		waits              time.Duration
		says               string
	}{
		"no outage":      {interruptAt: time.Hour},
		"a short outage": {fault: outage, lasts: 29 * time.Second, interruptAt: time.Hour, waits: 29 * time.Second, says: notice},
		"a long outage":  {fault: outage, lasts: time.Minute, interruptAt: time.Hour, want: outage, waits: 30 * time.Second, says: notice},
		"an interrupt":   {fault: outage, lasts: time.Minute, interruptAt: time.Second, want: outage, waits: time.Second, says: notice},
		"another error":  {fault: mistake, lasts: time.Minute, interruptAt: time.Hour, want: mistake},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), c.interruptAt)
				defer cancel()
				var said strings.Builder
				var config load.Config
				start := time.Now()
				err := lab{&console.Console{Err: &said}}.aim(ctx, &config, func() error {
					config.Targets = append(config.Targets, load.Target{})
					if time.Since(start) < c.lasts {
						return c.fault
					}
					return nil
				})
				require.ErrorIs(t, err, c.want)
				require.GreaterOrEqual(t, time.Since(start), c.waits)
				require.LessOrEqual(t, time.Since(start), c.waits+aimEvery)
				require.Equal(t, c.says, said.String())
				require.Len(t, config.Targets, 1, "an earlier try left its targets")
			})
		})
	}
}
