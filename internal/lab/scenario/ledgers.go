package scenario

import (
	"fmt"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/burst"
	"harbor/internal/lab/netview"
)

func order(key chain.PrivateKey, operation chain.Operation) burst.Order {
	return burst.Order{Key: key, Operation: operation}
}

// do carries out orders on the provider, and returns the last block that saved one.
func (s *stage) do(orders ...burst.Order) (height uint64, _ error) {
	landing, err := burst.Send(s.ctx, s.provider.Ledger, orders, false)
	return landing.Last, err
}

// ask puts a query to the provider.
func ask[Request, Answer any](s *stage, query *app.Query[Request, Answer], request Request) (Answer, error) {
	answer, err := client.Query(s.ctx, s.provider.Ledger, query, request)
	return answer.Value, err
}

func (s *stage) validator(name string) (provider.ValidatorDetail, error) {
	return ask(s, provider.ValidatorQuery, provider.ValidatorName{Validator: name})
}

// awaitPenalty waits until a validator has a penalty that is as far along as wanted.
func (s *stage) awaitPenalty(name string, settled bool, within time.Duration) (v provider.ValidatorDetail, _ error) {
	err := s.await(name+" is punished", within, func() (_ bool, err error) {
		v, err = s.validator(name)
		return len(v.Penalties) > 0 && (!settled || v.Penalties[0].Settled), err
	})
	return v, err
}

func (s *stage) height(ledger netview.Ledger) (uint64, error) {
	header, err := ledger.Header(s.ctx, 0)
	if err != nil {
		return 0, err
	}
	return header.Header.Height, nil
}

// firstBlock reads a ledger's blocks in order from a height, as they come, until one is wanted.
func (s *stage) firstBlock(what string, ledger netview.Ledger, span client.BlockRange, within time.Duration, wanted func(*client.Block) (bool, error)) (found *client.Block, _ error) {
	span.Wait = time.Second
	err := s.await(what, within, func() (bool, error) {
		blocks, err := ledger.Blocks(s.ctx, span)
		for _, block := range blocks {
			if done, err := wanted(block); done || err != nil {
				found = block
				return done, err
			}
			span.From++
		}
		return false, err
	})
	return found, err
}

// awaitFollowing returns a consumer's first block, from a height on, that hands over to the stake
// after a provider block or a later one.
func (s *stage) awaitFollowing(consumer netview.Ledger, from, providerHeight uint64) (*client.Block, error) {
	what := fmt.Sprintf("%s follows provider block %d", consumer.Name(), providerHeight)
	return s.firstBlock(what, consumer, client.BlockRange{From: from}, recoverWithin, func(b *client.Block) (bool, error) {
		return b.Header.NextProviderHeight >= providerHeight, nil
	})
}

// ownEvents returns those of a block's events that no transaction caused.
func ownEvents(block *client.Block) ([]chain.Event, error) {
	result, err := block.Result(int(block.Header.TxCount))
	return result.Events, err
}

// pass has all validators but the last vote for a motion.
func (s *stage) pass(motion provider.Motion) error {
	ballots := make([]burst.Order, s.Validators-1)
	for i := range ballots {
		ballots[i] = order(s.operators[i], provider.Vote.With(provider.Ballot{Validator: devnet.Name(i), Motion: motion}))
	}
	_, err := s.do(ballots...)
	return err
}
