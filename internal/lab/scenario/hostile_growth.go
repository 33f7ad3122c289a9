package scenario

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/apps/items"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/crosschain/provider/votes"
	"harbor/internal/genesis/firststate"
	"harbor/internal/host/devnet"
	"harbor/internal/lab/netview"
	"harbor/internal/node/waitingroom"
	"harbor/internal/storage/disk"
)

const (
	// spareStateMiB is the room that a vote leaves a ledger, so that filling it takes seconds.
	spareStateMiB = 8
	mintedItems   = 32_768

	unapprovedLaunches = 9
	// launchAccounts make a first state of about 16 MiB.
	launchAccounts = 500_000
)

func growState(s *siege) error {
	if len(s.consumers) < 2 {
		return errors.New("this step needs a ledger of items; pass --consumers 2 or more")
	}
	ledger := s.consumers[1]
	limit, err := s.narrowState(ledger)
	if err != nil {
		return err
	}
	key, err := s.home.Key(devnet.Users[0])
	if err != nil {
		return err
	}
	var large items.Attributes
	for i := range items.MaxAttributes {
		large = append(large, items.Attribute{Name: string(rune('a' + i)), Value: strings.Repeat("x", items.MaxAttributeValue)})
	}
	txs := make([]*chain.Tx, mintedItems)
	for i := range txs {
		mint := items.Mint.With(items.Minting{Item: items.ID(i + 1), Attributes: large})
		if txs[i], err = client.Sign(ledger.Domain(), key, client.Draft{Operations: []chain.Operation{mint}, Lifetime: longestLifetime}); err != nil {
			return err
		}
	}
	s.result.Faults++
	minted, stopped := s.awaitSuccess(send(ledger, txs, client.SenderOptions{Persist: true}), longestLifetime)
	status, err := ledger.Status(s.ctx)
	if err != nil {
		return err
	}
	// A sixteenth beyond the limit is kept for what lets a full ledger run on.
	s.expect(status.StateBytes <= limit+limit/16 && stopped != nil && strings.Contains(stopped.Error(), app.FailureCode(app.ErrStateFull)),
		"one account minted %d of %d large items%s, and the state has %d KiB (limit: %d)", minted, len(txs), because(stopped), status.StateBytes>>10, limit>>10)
	_, err = s.awaitWork(on(ledger))
	return err
}

// narrowState has the validators vote a ledger's limit down to a little over its size, and returns that limit.
func (s *siege) narrowState(ledger netview.Ledger) (limit uint64, _ error) {
	status, err := ledger.Status(s.ctx)
	if err != nil {
		return 0, err
	}
	mib := status.StateBytes>>20 + spareStateMiB
	if err := s.pass(provider.Motion{
		Terms:    &provider.TermsChange{Ledger: ledger.Record.ID},
		Settings: []provider.SettingChange{{Name: votes.StateLimit, Value: strconv.FormatUint(mib, 10)}},
	}); err != nil {
		return 0, err
	}
	return mib << 20, s.await(ledger.Name()+" has its new limit", recoverWithin, func() (bool, error) {
		status, err := ledger.Status(s.ctx)
		return err == nil && status.StateLimit == mib<<20, err
	})
}

func launchUnapproved(s *siege) error {
	var offered, largest int64
	s.result.Faults++
	for i := range unapprovedLaunches {
		size, err := s.launchStranger(i)
		if err != nil {
			return err
		}
		offered, largest = offered+size, max(largest, size)
	}
	// Validators fetch first states from one another in their own time.
	if err := s.sleep(s.Duration); err != nil {
		return err
	}
	var most int64
	for _, name := range s.plan.Names() {
		most = max(most, disk.FolderBytes(devnet.ValidatorHome(s.home, name).States()))
	}
	// The founding ledgers' own first states lie in the same folder.
	bound := waitingroom.SharedBytes + largest + int64(len(s.ledgers))<<20
	s.expect(most <= bound, "of %d MiB in %d launches that nobody approved, a validator holds at most %d (bound: %d)", offered>>20, unapprovedLaunches, most>>20, bound>>20)
	_, err := s.awaitWork(on(s.provider))
	return err
}

// launchStranger proposes a ledger whose application no validator has, and offers them its first state.
func (s *siege) launchStranger(number int) (size int64, _ error) {
	grants := make([]firststate.Grant, launchAccounts)
	for i := range grants {
		binary.BigEndian.PutUint64(grants[i].Account[:], s.rng.Uint64())
		grants[i].Amount = 1
	}
	tree, err := firststate.Build(grants)
	if err != nil {
		return 0, err
	}
	var file bytes.Buffer
	launch := provider.NewLedger{Name: fmt.Sprintf("stranger%d", number), Terms: chain.Terms{Application: "stranger", Version: 1}}
	if launch.FirstState, err = firststate.Write(&file, tree); err != nil {
		return 0, err
	}
	size, launch.FirstStateBytes = int64(file.Len()), uint64(file.Len())
	if _, err := s.do(order(s.plan.AccountKey(number), provider.Launch.With(launch))); err != nil {
		return 0, err
	}
	// Each node is asked by itself, since the client would go on trying those that have no room.
	for _, url := range s.provider.Nodes()[:2] {
		if err := s.upload(url, launch.FirstState, file.Bytes()); err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
			return 0, err
		}
	}
	return size, nil
}

func (s *siege) upload(url string, root chain.Hash, file []byte) error {
	connection := api.NewHTTPClient()
	defer connection.CloseIdleConnections()
	stream, err := api.Dial(connection, url).PutFirstState(s.ctx)
	if err != nil {
		return err
	}
	for part := range slices.Chunk(file, api.FilePartBytes) {
		// The answer tells why a stream has ended.
		if stream.Send(&harborv1.PutFirstStateRequest{Root: root.String(), Data: part}) != nil {
			break
		}
	}
	_, err = stream.CloseAndReceive()
	return err
}
