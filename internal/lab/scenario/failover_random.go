package scenario

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"syscall"
	"time"

	"harbor/internal/host/devnet"
	"harbor/internal/host/supervisor"
	"harbor/internal/lab/fault"
	"harbor/internal/lab/netview"
)

// A hostBlow is one kind of random fault. One that loses data waits until the last such loss has been made up for,
// since a block that every node has lost stops its ledger.
type hostBlow struct {
	name      string
	faults    []hostFault
	losesData bool
}

var hostBlows = []hostBlow{
	{"kill", []hostFault{killed}, false},
	{"freeze", []hostFault{frozen}, false},
	{"cut off", []hostFault{cutFromSigner, cutFromPeers}, false},
	{"cut from its signer", []hostFault{cutFromSigner}, false},
	{"cut from its peers", []hostFault{cutFromPeers}, false},
	{"wipe", []hostFault{either((*fault.Devnet).Wipe, (*fault.Devnet).Revive)}, true},
	{"roll back", []hostFault{either(rollBackBriefly, (*fault.Devnet).Revive)}, true},
	{"kill the signer of", []hostFault{signalSigner(syscall.SIGKILL)}, false},
	{"freeze the signer of", []hostFault{signalSigner(syscall.SIGSTOP)}, false},
	{"cut off the signer of", []hostFault{cutSigner}, false},
}

func rollBackBriefly(d *fault.Devnet, ctx context.Context, s fault.Selection) ([]supervisor.Node, error) { //nolint:revive // It is a fault.Action.
	return d.Rollback(ctx, s, 1500*time.Millisecond)
}

func validatorOf(host string) string { return strings.TrimSuffix(host, devnet.StandbyHost("")) }

func signalSigner(signal syscall.Signal) hostFault {
	return func(d *drill, host string, begins bool, _ ...netview.Ledger) error {
		if begins {
			return d.faults.SignalSigner(validatorOf(host), signal)
		}
		return d.faults.SignalSigner(validatorOf(host), syscall.SIGCONT)
	}
}

func cutSigner(d *drill, host string, begins bool, _ ...netview.Ledger) error {
	return cmp.Or(cutFromSigner(d, validatorOf(host), begins), cutFromSigner(d, devnet.StandbyHost(validatorOf(host)), begins))
}

// A wound is a blow that has yet to be mended.
type wound struct {
	hostBlow
	host    string
	ledgers []netview.Ledger
	until   time.Time
}

func (w wound) toggle(d *drill, begins bool) (err error) {
	for _, apply := range w.faults {
		err = cmp.Or(err, apply(d, w.host, begins, w.ledgers...))
	}
	return err
}

// strikeHostsAtRandom deals Size overlapping blows over about Duration, from a shuffled deck.
func strikeHostsAtRandom(d *drill) error {
	const longest = 7 * time.Second
	hosts := d.plan.HostNames()
	var open []wound
	mendUntil := func(end time.Time) error {
		slices.SortFunc(open, func(a, b wound) int { return a.until.Compare(b.until) })
		for ; len(open) > 0 && open[0].until.Before(end); open = open[1:] {
			if err := cmp.Or(d.sleep(time.Until(open[0].until)), open[0].toggle(d, false)); err != nil {
				return err
			}
		}
		return nil
	}
	amnesiac, lostAt := fault.Selection{Validators: hosts}, time.Now()
	var deck []int
	for range d.Size {
		if len(deck) == 0 {
			deck = d.rng.Perm(len(hostBlows))
		}
		w := wound{hostBlow: hostBlows[deck[0]], host: hosts[d.rng.IntN(len(hosts))]}
		if deck = deck[1:]; d.rng.IntN(3) == 0 {
			w.ledgers = []netview.Ledger{d.ledgers[d.rng.IntN(len(d.ledgers))]}
		}
		lasts, due := time.Duration(d.rng.Int64N(int64(longest))), time.Now().Add(time.Duration(d.rng.Int64N(2*int64(d.Duration)/int64(d.Size)+1)))
		err := cmp.Or(mendUntil(due), d.sleep(time.Until(due)))
		if err == nil && w.losesData {
			err = d.await("the last host that lost data is back at work", recoverWithin, func() (bool, error) {
				if err := mendUntil(time.Now()); err != nil {
					return false, err
				}
				return d.atWork(amnesiac, lostAt)
			})
		}
		d.say("%s %s, ledgers %v, for %v", w.name, w.host, namesOf(w.ledgers...), lasts.Round(100*time.Millisecond))
		if err = cmp.Or(err, w.toggle(d, true)); err != nil {
			return err
		}
		if w.until = time.Now().Add(lasts); w.losesData {
			amnesiac, lostAt = of(w.host, w.ledgers...), time.Now()
		}
		open = append(open, w)
		d.result.Faults++
	}
	if err := mendUntil(time.Now().Add(longest)); err != nil {
		return err
	}
	took, err := d.awaitWork(fault.Selection{Validators: hosts})
	if err == nil {
		d.expectPace(took <= rejoinWithin, "every host was back at work %v after the last of %d faults was mended (bound: %v)", took, d.Size, rejoinWithin)
	}
	return err
}
