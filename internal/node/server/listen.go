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
)

const (
	maxConnections = 2048
	// maxConnectionCalls is how many calls share one HTTP/2 connection before a client opens another.
	maxConnectionCalls = 256
	idleAfter          = 2 * time.Minute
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
	s, handler := &Server{address: listener.Addr()}, New(node, options)
	s.http = &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !s.calls.TryRLock() {
				panic(http.ErrAbortHandler)
			}
			defer s.calls.RUnlock()
			handler.ServeHTTP(w, r)
		}),
		Protocols: &protocols, ReadHeaderTimeout: slowAfter, IdleTimeout: idleAfter, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConnectionCalls, MaxReadFrameSize: 64 << 10,
			SendPingTimeout: time.Minute, WriteByteTimeout: slowAfter,
		},
	}
	s.serving.Go(func() {
		if err := s.http.Serve(&boundedListener{listener, &quota{limit: maxConnections}}); !errors.Is(err, http.ErrServerClosed) {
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

// A boundedListener turns away connections past its quota, where netutil.LimitListener would leave
// them waiting: a client that is refused at once can go to another node.
type boundedListener struct {
	net.Listener
	quota *quota
}

const tooManyConnections = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n\r\nthis node has too many connections; ask another\n"

func (l *boundedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if release, ok := l.quota.take(connection.RemoteAddr().String()); ok {
			return &countedConnection{connection, sync.OnceFunc(release)}, nil
		}
		// A new socket's buffer is empty, so this cannot block, and a failure changes nothing.
		fmt.Fprint(connection, tooManyConnections)
		_ = connection.Close()
	}
}

type countedConnection struct {
	net.Conn
	release func()
}

func (c *countedConnection) Close() error {
	c.release()
	return c.Conn.Close()
}
