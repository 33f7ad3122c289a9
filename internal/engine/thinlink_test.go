package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAValidatorCatchesUpOnALinkWithLittleToSpare(t *testing.T) {
	// A snapshot of so small a state would close any gap.
	c := &cluster{t: t, origin: providerOf(t, 4), snapshotStep: 1000}
	c.launch(4)
	m, entry := c.members[0], c.members[1]
	var paidAt time.Duration
	pay := func() {
		if c.now >= paidAt+time.Second/4 {
			paidAt = c.now
			entry.take(c.payments(25)...)
		}
	}
	const measured = 8 * time.Second
	bytes := 0
	m.readLate(measured, func(l letter) time.Duration { bytes += len(l.raw); return 0 }, pay)

	m.silence()
	for end := c.now + 15*time.Second; c.now < end; c.pass(50 * time.Millisecond) {
		pay()
	}

	perByte, freeAt := measured/time.Duration(bytes)*10/13, c.now
	levelFrom := c.now + 45*time.Second
	m.readLate(time.Minute, func(l letter) time.Duration {
		freeAt = max(freeAt, c.now) + perByte*time.Duration(len(l.raw))
		return freeAt - c.now
	}, func() {
		pay()
		if c.now > levelFrom {
			require.InDelta(t, entry.Head().Height, m.Head().Height, 2)
		}
	})
}
