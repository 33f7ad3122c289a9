package supervisor

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"harbor/internal/budget"
	"harbor/internal/sleep"
	"harbor/internal/storage/disk"
)

const (
	// maxControlRequest has room for the keys of the largest set.
	maxControlRequest = 64 << 10
	// maxControlConnections keeps other users of the machine, who can connect too, from taking the supervisor's files.
	maxControlConnections = 64
)

// A controlServer takes orders from the home's owner, and from nobody else.
type controlServer struct {
	Options
	carryOut func(ctx context.Context, verb string, request controlRequest) (controlAnswer, int)
}

type connectionKey struct{}

// publishRetry is short, since pruning frees a full disk within a moment of the nodes' start.
const publishRetry = time.Second

// publish makes the file that tells the home's owner how to reach the controls. A full disk only delays
// that: the nodes must run, so that they can prune.
func (s *controlServer) publish(ctx context.Context, tasks *sync.WaitGroup, write func() error) error {
	err := write()
	if !disk.IsFull(err) {
		return err
	}
	s.Log.Error("the disk is full, so `harbor validator status` cannot reach this process yet; free some space, or set keep_blocks and start again")
	tasks.Go(func() {
		for err != nil && sleep.For(ctx, publishRetry) {
			err = write()
		}
	})
	return nil
}

// listen serves the controls until the returned server is closed.
func (s *controlServer) listen(ctx context.Context, tasks *sync.WaitGroup) (*http.Server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	access := controlAccess{PID: os.Getpid(), Address: listener.Addr().String(), Token: rand.Text()}
	text, err := json.Marshal(access)
	if err == nil {
		err = s.publish(ctx, tasks, func() error {
			return renameio.WriteFile(accessPath(s.Home), text, 0o600, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(s.Home.Path("run")))
		})
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /{verb}", func(w http.ResponseWriter, r *http.Request) {
		answer, code := s.answer(w, r, access.Token)
		w.WriteHeader(code)
		_ = json.NewEncoder(w).Encode(answer) // It fails only if the caller has gone.
		if answer.staysOpen && http.NewResponseController(w).Flush() == nil {
			defer r.Context().Value(connectionKey{}).(*budget.Conn).Serve()()
			<-r.Context().Done()
		}
	})
	server := &http.Server{
		BaseContext: func(net.Listener) context.Context { return ctx },
		Handler:     routes, ReadHeaderTimeout: time.Minute, IdleTimeout: 5 * time.Second, MaxHeaderBytes: 4 << 10,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, c)
		},
	}
	go func() {
		if err := server.Serve(budget.Limit(listener, maxControlConnections)); !errors.Is(err, http.ErrServerClosed) {
			s.Log.Error("the controls have stopped; restart the validator to get them back", "cause", err)
		}
	}()
	return server, nil
}

func (s *controlServer) answer(w http.ResponseWriter, r *http.Request, token string) (controlAnswer, int) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
		return controlAnswer{Error: "only the owner of the validator's home may control it"}, http.StatusUnauthorized
	}
	// Only a connection with the token is safe from being cut off for a newer one.
	defer r.Context().Value(connectionKey{}).(*budget.Conn).Serve()()
	var request controlRequest
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxControlRequest)).Decode(&request); err != nil {
		return controlAnswer{Error: "the order cannot be read: " + err.Error()}, http.StatusBadRequest
	}
	return s.carryOut(r.Context(), r.PathValue("verb"), request)
}

// execute carries out an order, and returns the answer with its HTTP status.
func (s *supervisor) execute(ctx context.Context, verb string, request controlRequest) (controlAnswer, int) {
	var data []byte
	var err error
	if verb == "inspect" {
		data, err = s.inspect(ctx, request)
	} else {
		err = s.obey(ctx, verb, request)
	}
	if err != nil {
		return controlAnswer{Error: err.Error()}, http.StatusConflict
	}
	return controlAnswer{Status: s.status(ctx, verb == "status"), Data: data, staysOpen: verb == "hold" && request.Brief}, http.StatusOK
}

func (s *supervisor) obey(ctx context.Context, verb string, request controlRequest) error {
	if verb == "nodes" || verb == "status" {
		return nil
	}
	if verb == "check-installed" {
		return s.fleet.checkInstalled(ctx, request.Need)
	}
	if verb == "keep-keys" {
		return s.keys.Keep(ctx, request.Keys...)
	}
	chosen, err := s.fleet.choose(request.Ledgers)
	if err != nil {
		return err
	}
	s.Log.Info("order from the operator", "order", verb, "ledgers", request.Ledgers)
	switch verb {
	case "hold":
		if request.Brief {
			return each(chosen, func(_ int, l *ledger) error { l.holdUntil(ctx); return nil })
		}
		return each(chosen, func(_ int, l *ledger) error { s.fleet.hold(l); return nil })
	case "release":
		return s.roller.release(ctx, chosen, request)
	case "roll":
		return s.roller.roll(ctx, chosen, request.Rotating)
	case "restart-at":
		return s.restart.Set(ctx, request.At)
	case "settle":
		return s.roller.settleAll(ctx)
	case "pause-relay", "resume-relay":
		s.fleet.pauseRelays(chosen, verb == "pause-relay")
		return nil
	case "block":
		s.fleet.block(ctx, chosen, request.Keys, len(request.Ledgers) == 0)
		return nil
	default:
		return fmt.Errorf("the running supervisor knows no order %q; restart it with this program", verb)
	}
}
