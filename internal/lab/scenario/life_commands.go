package scenario

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"time"

	"harbor/internal/host/home"
	"harbor/internal/lab/netview"
)

func idOf(ledger netview.Ledger) string { return fmt.Sprint(ledger.Record.ID) }

// harborAt runs a command in a home. It splits line at its spaces, and adds the words that may hold some.
func (l *life) harborAt(h home.Home, line string, words ...string) error {
	ctx, cancel := context.WithTimeout(l.ctx, 2*patience)
	defer cancel()
	arguments := append(strings.Fields(line), words...)
	command := exec.CommandContext(ctx, installed(l.home), append([]string{"--json", "--home", string(h)}, arguments...)...)
	var failure bytes.Buffer
	command.Stderr = &failure
	if err := command.Run(); err != nil {
		return fmt.Errorf("`harbor %s` failed (%w): %s", strings.Join(arguments, " "), err, bytes.TrimSpace(failure.Bytes()))
	}
	return nil
}

// harbor runs a command in the devnet's home, which has every key.
func (l *life) harbor(line string, words ...string) error { return l.harborAt(l.home, line, words...) }

// inTurn runs commands until one fails.
func (l *life) inTurn(lines ...string) error {
	for _, line := range lines {
		if err := l.harbor(line); err != nil {
			return err
		}
	}
	return nil
}

// insist repeats what does no harm if it is done twice, as an operator would while a node lags.
func (l *life) insist(what string, do func() error) error {
	return l.await(what, patience, func() (bool, error) { return true, do() })
}

// together does something for all at once.
func together[T any](all []T, do func(T) error) error {
	failures := make([]error, len(all))
	var group sync.WaitGroup
	for i, one := range all {
		group.Go(func() { failures[i] = do(one) })
	}
	group.Wait()
	return errors.Join(failures...)
}

// agree has every validator vote until a motion has passed. The votes that come after the quorum's may fail.
func (l *life) agree(what string, hasPassed func() (bool, error), vote func(validator string) error) error {
	return l.insist(what, func() error {
		failures := together(l.present, vote)
		return cmp.Or(l.ctx.Err(), l.await("the votes have passed it", 5*time.Second, func() (bool, error) {
			done, err := hasPassed()
			if done {
				return true, err
			}
			return false, cmp.Or(err, failures)
		}))
	})
}
