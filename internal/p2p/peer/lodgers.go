package peer

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"regexp"
	"strconv"
	"sync"
	"syscall"

	"harbor/chain"
	"harbor/internal/budget"
)

// A retired ledger's node lives on after a newer ledger has taken its ports, as a lodger of that ledger's node. Its peers
// still dial the old port. Each dialler names its ledger among the protocols that it offers, and the connection is
// passed on unopened.

// maxPassedOn bounds those connections, should a lodger be frozen. One that runs keeps fewer, and chooses which.
const maxPassedOn = 2 * maxArrivals

func addressTo(ledger chain.LedgerID) string { return fmt.Sprintf("harbor-ledger/%d/", ledger) }

var addressee = regexp.MustCompile(`harbor-ledger/(\d{1,9})/`)

// Lodge replaces the lodgers, each with the address at which it listens.
func (m *Mesh) Lodge(addresses map[chain.LedgerID]string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lodgers = addresses
}

// lodgerFor returns the address of the lodger that an inbound connection is meant for, if any. It consumes nothing.
func (m *Mesh) lodgerFor(ctx context.Context, conn *net.TCPConn) string {
	m.mu.Lock()
	lodgers := m.lodgers
	m.mu.Unlock()
	if len(lodgers) == 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, m.timing.handshake)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	found := addressee.FindSubmatch(peekRecord(conn))
	if found == nil {
		return ""
	}
	id, _ := strconv.Atoi(string(found[1])) // The pattern admits only numbers.
	return lodgers[chain.LedgerID(id)]
}

// peekRecord waits for the first record of TLS. A connection that fails here fails its handshake too.
func peekRecord(conn *net.TCPConn) []byte {
	const headerBytes, mostHelloBytes = 5, 1024
	record, size := make([]byte, mostHelloBytes), 0
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil
	}
	_ = raw.Read(func(fd uintptr) (isDone bool) {
		if size, _, err = syscall.Recvfrom(int(fd), record, syscall.MSG_PEEK); size <= 0 {
			return err != syscall.EAGAIN //nolint:errorlint // A system call wraps nothing.
		}
		return size >= min(headerBytes+int(binary.BigEndian.Uint16(record[headerBytes-2:])), len(record))
	})
	return record[:max(size, 0)]
}

// passOn joins a connection to a lodger, until either side or the mesh closes.
func (m *Mesh) passOn(conn *net.TCPConn, address string) {
	// Nothing is left to do about a failure here: the dialler tries again.
	defer func() { _ = conn.Close() }()
	defer m.passedOn.Add(-1)
	if int(m.passedOn.Add(1)) > budget.FileShare(maxPassedOn) {
		return
	}
	lodger, err := (&net.Dialer{Timeout: m.timing.connect}).DialContext(m.ctx, "tcp", address)
	if err != nil {
		return
	}
	end := func() { _, _ = conn.Close(), lodger.Close() }
	defer context.AfterFunc(m.ctx, end)()
	var copying sync.WaitGroup
	for _, way := range [][2]net.Conn{{conn, lodger}, {lodger, conn}} {
		copying.Go(func() {
			defer end()
			_, _ = io.Copy(way[0], way[1])
		})
	}
	copying.Wait()
}
