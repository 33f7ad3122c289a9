package ledger_test

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/ledger"
	"harbor/internal/storage/disk"
	"harbor/internal/storage/disk/memdisk"
	"harbor/internal/storage/state"
)

// A flakyDisk fails the one read that counts failIn down to 0.
type flakyDisk struct {
	disk.FS
	failIn atomic.Int64
}

type flakyFile struct {
	disk.File
	disk *flakyDisk
}

func (d *flakyDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	return flakyFile{file, d}, err
}

func (f flakyFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.disk.failIn.Add(-1) == 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func TestAnyFailedReadStopsTheBlockThoughTheApplicationRecovers(t *testing.T) {
	account := func(i int) chain.Address { return chain.Address{byte(i), byte(i >> 8), 19: 1} }
	application := &app.Application{Name: "payments", Version: 1, Operations: payments.Application.Operations, EveryBlock: func(c *app.Context) error {
		defer func() { _ = recover() }()
		c.Balance(account(200))
		return nil
	}}
	p := newPairOf(t, application)
	var funding []*chain.Tx
	for i := range 600 {
		funding = append(funding, p.pay(alice, account(i+1), 10))
	}
	p.block(funding...)

	fs, version := &flakyDisk{FS: memdisk.New()}, p.voter.Pin()
	importer := state.NewImporter(fs)
	for key, value := range version.Entries {
		require.NoError(t, importer.Add(key, value))
	}
	require.NoError(t, importer.Commit(version.Root(), nil))

	payment := p.pay(alice, account(7), 1)
	block := p.build(payment, p.pay(alice, account(9000), 1)).Block
	for name, use := range map[string]func(*ledger.Machine) error{
		"a block":   func(m *ledger.Machine) error { _, err := m.Execute(block); return err },
		"admission": func(m *ledger.Machine) error { _, err := m.OpenGate(p.now).Admit(payment); return err },
	} {
		for failing := int64(1); ; failing++ {
			fs.failIn.Store(0)
			tree, _, err := state.Open(fs, state.Limits{})
			require.NoError(t, err)
			machine, err := ledger.Resume(ledger.Rules{Role: consumer.NewRole(), Application: application}, p.genesis, tree, p.voter.Head().Header)
			require.NoError(t, err)
			fs.failIn.Store(failing)
			failure := state.Caught(func() { err = use(machine) })
			require.NoError(t, err, "%s was refused for read %d", name, failing)
			if fs.failIn.Load() > 0 {
				require.NoError(t, failure)
				require.Greater(t, failing, int64(2))
				break
			}
			require.ErrorIs(t, failure, syscall.EIO, "%s went on after read %d", name, failing)
		}
	}
}
