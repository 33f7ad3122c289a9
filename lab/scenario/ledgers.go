package scenario

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"harbor/app"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/provider"
	"harbor/lab/netview"
)

// An order is one operation on the provider, and who signs it.
type order struct {
	key       chain.PrivateKey
	operation chain.Operation
}

// maxOrdersInFlight keeps a long list of orders within one block's worth at a time.
const maxOrdersInFlight = 8192

func (s *stage) sign(orders []order) ([]*chain.Tx, error) {
	txs := make([]*chain.Tx, len(orders))
	for i, o := range orders {
		var err error
		draft := client.Draft{Operations: []chain.Operation{o.operation}, Lifetime: 110 * time.Second}
		if txs[i], err = client.Sign(s.provider.Domain(), o.key, draft); err != nil {
			return nil, err
		}
	}
	return txs, nil
}

// submit sends transactions to the provider, and returns how many each block saved. All must succeed.
func (s *stage) submit(txs []*chain.Tx) (perBlock map[uint64]int, failure error) {
	sender := s.provider.NewSender(client.SenderOptions{Persist: true})
	defer sender.Close()
	var mutex sync.Mutex
	perBlock, slots, nodes := map[uint64]int{}, make(chan struct{}, maxOrdersInFlight), len(s.provider.Nodes())
	done := func(receipt *client.Receipt, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && !receipt.Succeeded() {
			err = fmt.Errorf("the scenario's own transaction %v failed with %s", receipt.ID, receipt.Failure)
		} else if err == nil {
			perBlock[receipt.Height]++
		}
		failure = cmp.Or(failure, err)
		<-slots
	}
	// Taking every slot after the last transaction waits for all outcomes.
	for i := range len(txs) + maxOrdersInFlight {
		select {
		case slots <- struct{}{}:
		case <-s.ctx.Done():
			sender.Close()
			return nil, s.ctx.Err()
		}
		if i < len(txs) {
			if err := sender.Send(txs[i], i%nodes, done); err != nil {
				done(nil, err)
			}
		}
	}
	return perBlock, failure
}

// do carries out orders on the provider, and returns the last block that saved one.
func (s *stage) do(orders ...order) (height uint64, _ error) {
	txs, err := s.sign(orders)
	if err != nil {
		return 0, err
	}
	perBlock, err := s.submit(txs)
	for saved := range perBlock {
		height = max(height, saved)
	}
	return height, err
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
