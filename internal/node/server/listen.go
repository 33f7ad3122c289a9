package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"harbor/internal/budget"
)

const (
	maxConnections = 2048
	// maxConnectionCalls is how many calls share one HTTP/2 connection before a client opens another.
	maxConnectionCalls = 256
)

// A Server is a node's API port.
type Server struct {
	http    *http.Server
	address net.Addr
	serving sync.WaitGroup
	// calls is held for reading by each running call, so that Close can wait for them.
	calls sync.RWMutex
}

// Listen serves New(node, options) at a TCP address, over HTTP/1 and over HTTP/2 without TLS.
func Listen(address string, node Node, options Options) (*Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("the API cannot listen: %w", err)
	}
	log := cmp.Or(options.Log, slog.Default())
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	s, handler := &Server{address: listener.Addr()}, newGate(newRoutes(node, options))
	s.http = &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !s.calls.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer s.calls.RUnlock()
			handler.ServeHTTP(w, r)
		}),
		Protocols: &protocols, ReadHeaderTimeout: slowAfter, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn), ConnContext: withConnection,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConnectionCalls, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: windowBytes,
			SendPingTimeout: time.Minute, WriteByteTimeout: slowAfter,
		},
	}
	s.serving.Go(func() {
		if err := s.http.Serve(newMeteredListener(budget.Limit(listener, maxConnections), handler)); !errors.Is(err, http.ErrServerClosed) {
			log.Error("the API has stopped", "error", err)
		}
	})
	return s, nil
}

// Addr returns the address that the server listens on.
func (s *Server) Addr() net.Addr { return s.address }

// Close ends every connection and call. Afterwards no call uses the node. It is called once.
func (s *Server) Close() error {
	err := s.http.Close()
	s.serving.Wait()
	s.calls.Lock()
	return err
}
